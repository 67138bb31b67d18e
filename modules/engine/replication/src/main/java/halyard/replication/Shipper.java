package halyard.replication;

import halyard.journal.Journal;
import halyard.replication.sbe.EntriesEncoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.Stream;
import halyard.runtime.Link;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Streams the journal to one peer, as far ahead as its link and its memory allow. */
final class Shipper {
    private static final int MAX_BACKLOG = 256 << 10;
    private static final int BATCHES_A_FRAME = 4;
    private static final int FRAMES_A_TURN = 4;
    static final int HEADER_LENGTH =
            MessageHeaderEncoder.ENCODED_LENGTH + EntriesEncoder.BLOCK_LENGTH + EntriesEncoder.batchesHeaderLength();

    private final Standing self;
    private final Journal journal;
    private final Bookmark cursor;
    private final Peer peer;
    private final Timeouts timeouts;
    private final Parcels parcels;
    private final Packer packer;

    private final long bulkBytes;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final EntriesEncoder entries = new EntriesEncoder();
    private Stream stream = Stream.NONE;
    private int epoch;
    private int rewinds;
    private boolean hasDropped;
    /** What lies before this is final, and goes by the lanes. */
    private long bulkEnd;

    private long lastKnown;
    private long knownMovedNs;

    Shipper(Standing self, Peer peer, Timeouts timeouts, Parcels parcels, BacklogMemory backlogs) {
        this.timeouts = timeouts;
        this.self = self;
        this.peer = peer;
        journal = self.journal;
        this.parcels = parcels;
        packer = new Packer(self, parcels, backlogs.newShareForPacking());
        bulkBytes = Math.max(self.farBehindBytes / 16, 6L * journal.maxBatch());
        cursor = new Bookmark(self);
    }

    static int maxFrameLength(int maxBatch) {
        return HEADER_LENGTH + BATCHES_A_FRAME * maxBatch;
    }

    /** Large parcels let the disk read the next stretch while the last is being packed. */
    static int maxParcelContents(Standing self) {
        return Math.max(maxFrameLength(self.journal.maxBatch()), (int) Long.highestOneBit(self.farBehindBytes) / 16);
    }

    void stop() {
        stream = Stream.NONE;
        bulkEnd = 0;
    }

    /** Call it in each turn, with or without a link. */
    void prepare(long nowNs) {
        if (cursor.offset() >= bulkEnd) {
            packer.prepare(peer.lastKnownFinal, !peer.heardWithin(nowNs, timeouts.takeoverNs()));
        }
    }

    /**
     * Sends batches that end by {@code limit}. A backlog that acks wait for goes by the link's lanes. Returns whether
     * more could be sent at once.
     */
    boolean ship(Link link, Stream kind, int forEpoch, long limit, boolean awaited, long nowNs) {
        aim(link, kind, forEpoch, nowNs);
        long finalEnd = Math.min(limit, journal.knownFinal());
        if (!awaited || finalEnd < bulkEnd || finalEnd - cursor.offset() > bulkBytes) {
            bulkEnd = awaited ? finalEnd : 0;
        }
        for (int i = 0; i < FRAMES_A_TURN; i++) {
            if (link.backlog() > MAX_BACKLOG || !sendNext(link, limit, nowNs)) {
                return false;
            }
        }
        return true;
    }

    /** Whether the peer has yet to be sent something that it has room for. */
    boolean isBehind(long limit) {
        long room = cursor.offset() < bulkEnd ? peer.said.parcelLimit() : peer.said.appendLimit();
        return stream != Stream.NONE && cursor.offset() >= journal.start() && cursor.offset() < Math.min(limit, room);
    }

    private void aim(Link link, Stream kind, int forEpoch, long nowNs) {
        // A new primary doesn't wait to be asked: a peer's final offset is always a right place to start.
        boolean asked = peer.said.wanted() == kind && (kind == Stream.FINAL || peer.said.epoch() == forEpoch);
        long known = asked ? peer.said.received() : peer.said.knownFinal();
        boolean same = kind == stream && forEpoch == epoch;
        // Its first request only confirms a stream that is already on its way.
        boolean rewound = asked && (hasDropped || (rewinds != 0 && rewinds != peer.said.rewinds()));
        hasDropped = !asked && same && (hasDropped || dropsBatchesOf(forEpoch));
        boolean onItsWay = peer.said.parcelsTaken() < peer.lanes.parcelsSent();
        if (!same || rewound || known != lastKnown || known >= cursor.offset() || onItsWay) {
            lastKnown = known;
            knownMovedNs = nowNs;
        } else if (nowNs - knownMovedNs > timeouts.patienceNs()
                && peer.heardWithin(nowNs, timeouts.takeoverNs())
                && peer.transit.hasDelivered(knownMovedNs)) {
            rewound = true; // It dropped what came before it was listening, and nothing since has shown it the gap.
            knownMovedNs = nowNs;
        }
        // A new primary's journal begins with the final batches that it has been sending, and the peer takes them so.
        boolean goesOn = same || (stream == Stream.FINAL && kind == Stream.LEAD && peer.said.wanted() == Stream.FINAL);
        if (!goesOn || (same && rewound) || known > cursor.offset()) {
            cursor.moveTo(known);
        }
        if (!same) {
            peer.lanes.use(false, link, parcels); // So that no parcel passes the status that has just gone.
        }
        rewinds = asked ? peer.said.rewinds() : 0;
        stream = kind;
        epoch = forEpoch;
    }

    /** A backup on a {@link Detour} can't take the primary's batches until it has the start record. */
    private boolean dropsBatchesOf(int ledEpoch) {
        return stream == Stream.LEAD
                && peer.follows(ledEpoch)
                && peer.said.wanted() == Stream.NONE
                && peer.said.journalEnd() < self.startRecordEnd;
    }

    /** Lanes open a round trip after their link. If none does, the link carries the backlog alone. */
    private boolean mayAwaitLanes(long nowNs) {
        return peer.lanes.isAnyOpen()
                || nowNs - peer.transit.linkedNs() < timeouts.patienceNs() + peer.delayNs(nowNs, timeouts);
    }

    private boolean sendNext(Link link, long limit, long nowNs) {
        if (cursor.offset() >= bulkEnd || !mayAwaitLanes(nowNs)) {
            return sendByLink(link, Math.min(limit, peer.said.appendLimit()));
        }
        packer.supply(peer.lastKnownFinal, cursor.offset(), bulkEnd);
        Packer.Packed packed = packer.holding(cursor.offset());
        if (packed != null && packed.end() > limit) {
            return sendByLink(link, Math.min(limit, peer.said.appendLimit()));
        }
        if (packed == null || packed.end() > peer.said.parcelLimit() || !peer.lanes.findFree()) {
            return false;
        }
        byte[] head = new byte[HEADER_LENGTH];
        writeHeader(new UnsafeBuffer(head), packed.start(), packed.end()); // The peer skips what it has of them.
        peer.lanes.use(true, link, parcels);
        peer.lanes.send(parcels, Parcels.packHead(head), packed.zstd(), nowNs);
        cursor.moveTo(packed.end());
        return true;
    }

    private boolean sendByLink(Link link, long limit) {
        if (!cursor.hasNext(limit)) {
            return false;
        }
        peer.lanes.use(false, link, parcels);
        long from = cursor.offset();
        MutableDirectBuffer frame =
                link.claim((int) Math.min(maxFrameLength(journal.maxBatch()), HEADER_LENGTH + limit - from));
        int length = cursor.copyInto(frame, HEADER_LENGTH, limit);
        writeHeader(frame, from, cursor.offset());
        link.commit(length);
        return true;
    }

    private void writeHeader(MutableDirectBuffer frame, long from, long to) {
        entries.wrapAndApplyHeader(frame, 0, header).stream(stream)
                .epoch(epoch)
                .rewinds(rewinds)
                .journalOffset(from);
        frame.putInt(HEADER_LENGTH - Integer.BYTES, (int) (to - from));
    }
}
