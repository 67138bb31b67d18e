package halyard.replication;

import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.replication.sbe.EntriesEncoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.Stream;
import halyard.runtime.Link;
import org.agrona.MutableDirectBuffer;

/** Streams the journal to one peer, as far ahead as its link and its memory allow. */
final class Shipper {
    private static final int MAX_BACKLOG = 256 << 10;
    private static final int BATCHES_A_FRAME = 4;
    private static final int FRAMES_A_TURN = 4;
    static final int HEADER_LENGTH =
            MessageHeaderEncoder.ENCODED_LENGTH + EntriesEncoder.BLOCK_LENGTH + EntriesEncoder.batchesHeaderLength();

    private final Standing self;
    private final Journal journal;
    private final JournalReader reader;
    private final Peer peer;
    private final Timeouts timeouts;
    private final Parcels parcels;
    private final long bulkBytes;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final EntriesEncoder entries = new EntriesEncoder();
    private Stream stream = Stream.NONE;
    private int epoch;
    private int rewinds;
    private long cursor;
    /** What lies before this goes by the lanes. */
    private long bulkEnd;
    /** Whether the cursor is only the peer's word, and may lie inside a batch. */
    private boolean unproven;

    private long lastKnown;
    private long knownMovedNs;
    private long lanesMissedNs = Long.MAX_VALUE;

    Shipper(Standing self, Peer peer, Timeouts timeouts) {
        this.timeouts = timeouts;
        this.self = self;
        journal = self.journal;
        parcels = self.parcels;
        boolean hasLanes = self.isFar || peer.isFar;
        bulkBytes = hasLanes ? Math.max(self.farBehindBytes / 16, 6L * journal.maxBatch()) : Long.MAX_VALUE;
        this.peer = peer;
        reader = journal.newReader();
    }

    static int maxFrameLength(int maxBatch) {
        return HEADER_LENGTH + BATCHES_A_FRAME * maxBatch;
    }

    void stop() {
        stream = Stream.NONE;
        lanesMissedNs = Long.MAX_VALUE;
    }

    /**
     * Sends batches that end by {@code limit}. A backlog that acks wait for goes by the link's lanes. Returns whether
     * more could be sent at once.
     */
    boolean ship(Link link, Stream kind, int forEpoch, long limit, boolean awaited, long nowNs) {
        aim(link, kind, forEpoch, nowNs);
        if (!awaited || limit - cursor > bulkBytes) {
            bulkEnd = awaited ? limit : 0;
        }
        for (int i = 0; i < FRAMES_A_TURN; i++) {
            boolean bulk = cursor < bulkEnd && mayAwaitLanes(nowNs);
            if (link.backlog() > MAX_BACKLOG || !(bulk ? sendByLane(link, limit, nowNs) : sendByLink(link, limit))) {
                return false;
            }
        }
        return true;
    }

    /** Whether the peer has yet to be sent something that it has room for. */
    boolean isBehind(long limit) {
        return stream != Stream.NONE && cursor >= journal.start() && cursor < Math.min(limit, peer.said.appendLimit());
    }

    private void aim(Link link, Stream kind, int forEpoch, long nowNs) {
        // A new primary doesn't wait to be asked: a peer's final offset is always a right place to start.
        boolean asked = peer.said.wanted() == kind && (kind == Stream.FINAL || peer.said.epoch() == forEpoch);
        long known = asked ? peer.said.received() : peer.said.knownFinal();
        boolean same = kind == stream && forEpoch == epoch;
        // Its first request only confirms a stream that is already on its way.
        boolean rewound = asked && rewinds != 0 && rewinds != peer.said.rewinds();
        boolean onItsWay = peer.said.parcelsTaken() < peer.lanes.parcelsSent();
        if (!same || rewound || known != lastKnown || known >= cursor || onItsWay) {
            lastKnown = known;
            knownMovedNs = nowNs;
        } else if (nowNs - knownMovedNs > timeouts.patienceNs() && peer.heardWithin(nowNs, timeouts.takeoverNs())) {
            rewound = true; // It dropped what came before it was listening, and nothing since has shown it the gap.
            knownMovedNs = nowNs;
        }
        if (!same || rewound || known > cursor) {
            cursor = known;
            unproven = true;
        }
        if (!same) {
            peer.lanes.use(false, link, parcels); // So that no parcel passes the status that has just gone.
        }
        rewinds = asked ? peer.said.rewinds() : 0;
        stream = kind;
        epoch = forEpoch;
    }

    /** Lanes open a round trip after their link. If none does, the link carries the backlog alone. */
    private boolean mayAwaitLanes(long nowNs) {
        lanesMissedNs = peer.lanes.isAnyOpen() ? Long.MAX_VALUE : Math.min(lanesMissedNs, nowNs);
        return nowNs - timeouts.patienceNs() < lanesMissedNs;
    }

    private boolean sendByLane(Link link, long limit, long nowNs) {
        int batch = peer.lanes.findFree() ? nextBatch(limit) : -1;
        if (batch < 0) {
            return false;
        }
        peer.lanes.use(true, link, parcels);
        peer.lanes.send(parcels, fill(parcels.contents(), batch, limit), nowNs);
        return true;
    }

    private boolean sendByLink(Link link, long limit) {
        int batch = nextBatch(limit);
        if (batch < 0) {
            return false;
        }
        peer.lanes.use(false, link, parcels);
        int room = (int) Math.min(maxFrameLength(journal.maxBatch()), HEADER_LENGTH + limit - cursor);
        link.commit(fill(link.claim(room), batch, limit));
        return true;
    }

    /** Writes an Entries that starts with the batch at the cursor, and returns its length. */
    private int fill(MutableDirectBuffer frame, int firstBatch, long limit) {
        int batch = firstBatch;
        entries.wrapAndApplyHeader(frame, 0, header).stream(stream)
                .epoch(epoch)
                .rewinds(rewinds)
                .journalOffset(cursor);
        int length = HEADER_LENGTH;
        do {
            int batchLength = Batch.length(reader.buffer(), batch);
            frame.putBytes(length, reader.buffer(), batch, batchLength);
            length += batchLength;
            cursor += batchLength;
            batch = nextBatch(limit);
        } while (batch >= 0 && length + Batch.length(reader.buffer(), batch) <= frame.capacity());
        frame.putInt(HEADER_LENGTH - Integer.BYTES, length - HEADER_LENGTH);
        return length;
    }

    private int nextBatch(long limit) {
        if (cursor >= limit || cursor < journal.start()) {
            return -1;
        }
        int batch = reader.find(cursor);
        // A matcher that has yet to pass the damage must meet it, or it would wait for ever.
        if (batch == JournalReader.UNREADABLE && cursor < self.matched) {
            journal.forgetBefore(cursor + 1); // The peer then asks for a checkpoint instead.
        }
        if (batch < 0
                || (unproven
                        && !journal.isIntact(
                                reader.buffer(), batch, reader.buffer().capacity(), cursor))) {
            return -1;
        }
        unproven = false;
        return cursor + Batch.length(reader.buffer(), batch) <= peer.said.appendLimit() ? batch : -1;
    }
}
