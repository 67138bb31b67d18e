package halyard.simulator;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.fakeruntime.FakeLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FollowEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.venue.Venue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Reads a replica's whole history over its own protocol, as a gateway could. */
final class HistoryReader implements LinkHandler {
    private static final int MAX_FRAME = 1 << 20;

    private final Venue venue;
    private final int shard;
    private final Consumer<EventReader> listener;
    private final EventReader events = new EventReader();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private long position;

    private HistoryReader(Venue venue, int shard, Consumer<EventReader> listener) {
        this.venue = venue;
        this.shard = shard;
        this.listener = listener;
    }

    /** Returns once the listener has heard every event that the shard's primary had matched at the call. */
    static void read(SimulatedVenue venue, int shard, Consumer<EventReader> listener) {
        venue.awaitAllServing();
        SimulatedReplica source = venue.primaryOf(shard).orElseThrow();
        long end = source.replica().position();
        var reader = new HistoryReader(venue.venue, shard, listener);
        FakeLoop loop = reader.dial(venue, source);
        venue.await("the whole history", 5 * SimulatedVenue.SECOND, () -> reader.position >= end);
        loop.kill();
    }

    /** Returns at once, with the loop to kill. */
    static FakeLoop follow(SimulatedVenue venue, SimulatedReplica source, Consumer<EventReader> listener) {
        return new HistoryReader(venue.venue, source.shard, listener).dial(venue, source);
    }

    @Override
    public void onOpen(Link link) {
        link.commit(new HelloEncoder()
                .wrapAndApplyHeader(link.claim(64), 0, header)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .shard(shard)
                .limit());
        link.commit(new FollowEncoder()
                .wrapAndApplyHeader(link.claim(64), 0, header)
                .historyOffset(0)
                .knownDefinitions(0)
                .limit());
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        var kind = new MessageHeaderDecoder().wrap(frame, 0);
        if (kind.templateId() != EventsDecoder.TEMPLATE_ID) {
            return;
        }
        int first = new EventsDecoder().wrapAndApplyHeader(frame, 0, kind).limit() + EventsDecoder.blocksHeaderLength();
        for (int block = first; block < length; block += EventBlock.length(frame, block)) {
            for (events.wrapBlock(frame, block); events.next(); ) {
                listener.accept(events);
            }
            position = EventBlock.lastCompletePosition(frame, block);
        }
    }

    @Override
    public void onClosed(Link link) {}

    private FakeLoop dial(SimulatedVenue simulated, SimulatedReplica source) {
        FakeLoop loop = simulated.world.newLoop("history-reader", source.site.ordinal());
        loop.connect(venue.replicaAddress(shard, source.site), MAX_FRAME, this);
        return loop;
    }
}
