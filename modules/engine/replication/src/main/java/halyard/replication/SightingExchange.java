package halyard.replication;

import halyard.orders.ByteReader;
import halyard.orders.EncodedLists;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.SightingsDecoder;
import halyard.replication.sbe.SightingsEncoder;
import halyard.runtime.Link;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import halyard.shardprotocol.StampTimeline.Sighting;
import java.util.List;
import org.agrona.DirectBuffer;

/** Shares the {@link StampTimeline} ahead of each promise, so that a new primary can date the epochs that it was away for. */
final class SightingExchange {
    private static final int HEADER_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH
            + SightingsEncoder.BLOCK_LENGTH
            + SightingsEncoder.sightingsHeaderLength();

    /** Over four minutes of a busy shard. */
    private static final int MAX_SIGHTINGS = 256;

    /** An age and an epoch, as varints of up to 10 bytes, and a time. */
    private static final int MAX_SIGHTING_LENGTH = 2 * 10 + Long.BYTES;

    static final int MAX_FRAME_LENGTH = HEADER_LENGTH + MAX_SIGHTINGS * MAX_SIGHTING_LENGTH;

    final StampTimeline timeline = new StampTimeline();

    private final Standing self;
    /** For each peer, the promise that the timeline last went ahead of. */
    private final int[] sentForPromise = new int[Site.COUNT];

    SightingExchange(Standing self) {
        this.self = self;
    }

    void onLinkChanged(Peer peer) {
        sentForPromise[peer.site.ordinal()] = 0;
    }

    void sendIfDue(Peer peer, Link link, long nowNs) {
        if (sentForPromise[peer.site.ordinal()] == self.promised()) {
            return;
        }
        sentForPromise[peer.site.ordinal()] = self.promised();
        List<Sighting> past = timeline.sightings().stream()
                .filter(each -> each.clockNs() <= nowNs)
                .toList();
        byte[] bytes = EncodedLists.encode(
                past.subList(Math.max(0, past.size() - MAX_SIGHTINGS), past.size()), (each, out) -> {
                    out.writeVarLong(nowNs - each.clockNs());
                    each.stamp().write(out);
                });
        new SightingsEncoder()
                .wrapAndApplyHeader(link.claim(HEADER_LENGTH + bytes.length), 0, new MessageHeaderEncoder())
                .incarnation(self.journal.state().incarnation())
                .putSightings(bytes, 0, bytes.length);
        link.commit(HEADER_LENGTH + bytes.length);
    }

    /** Throws {@link MalformedDataException}. */
    void take(DirectBuffer frame, long nowNs) {
        if (frame.capacity() < HEADER_LENGTH) {
            throw new MalformedDataException("its sightings are cut short");
        }
        var message = new SightingsDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
        if (message.incarnation() == self.journal.state().incarnation()) {
            var sightings = new ByteReader();
            sightings.wrap(frame, HEADER_LENGTH, frame.capacity() - HEADER_LENGTH);
            timeline.merge(EncodedLists.readAll(sightings, MAX_SIGHTINGS, in -> read(in, nowNs)));
        }
    }

    /** Its trip and the clocks' drift can only make a sighting seem later, which proves less. */
    private static Sighting read(ByteReader in, long nowNs) {
        long ageNs = Math.max(0, in.readVarLong());
        return new Sighting(nowNs - ageNs + ageNs / Moment.DRIFT_PARTS, Stamp.read(in));
    }
}
