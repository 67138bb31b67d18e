package halyard.gateway.reports;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.shardprotocol.Topic;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One pass over history, for readers that are behind. They stay in its scan until it ends, so a block costs nothing for
 * those who have nothing in it. Some may be ahead of it, and wait for it there.
 */
final class Replay {
    /** A reader waits for a replay that is this many positions behind it, or as many as it has yet to go. */
    private static final long LEAST_PATIENCE = 100_000;
    /** So that being taken in is never free. */
    private static final long LEAST_SETBACK = 1000;

    /** A block goes whole to all its readers, so this bounds the shortest piece of work. */
    private static final int MAX_FEED_WEIGHT = 64;

    private static final int WHOLE_FEED_WEIGHT = 8;
    /** Sending one feed update costs about as much as reading this many bytes. */
    private static final int UPDATE_COST = 32;

    /**
     * Only readers of one kind share a replay.
     *
     * @param feedsOf the firm, for its feeds and drop copies, or 0 for any firm's sessions
     * @param isRecent whether it starts in the gateway's memory
     */
    record Kind(int feedsOf, boolean isRecent) {}

    /** Older history that it has asked a replica for. */
    static final class Page {
        final ExpandableArrayBuffer buffer;
        /** Null until it has come. */
        @Nullable
        Stretch stretch;

        long endOffset;

        Page(ExpandableArrayBuffer buffer) {
            this.buffer = buffer;
        }
    }

    final Kind kind;
    /** Whose turns and pages it takes. */
    final int firm;

    final long serial;
    Place place;

    @Nullable
    Page page;
    /** Its last page failed, so nobody should wait for it. */
    boolean isStuck;

    /** Which each of the shard's readers is in. */
    private final Map<Reader, Replay> byReader;

    private final Scan scan;
    private final Consumer<EventReader> onLateAck;
    private final Set<Reader> readers = new LinkedHashSet<>();
    private int @Nullable [] topics;
    private int feedWeight;
    /** From here on, the live stream has left out nothing that its readers lack. */
    private Place coveredFrom = Place.START;
    /** Their records show nothing more after this position. */
    private long lastWanted;
    /** How far it may still be set back, in all. So later readers can at most double its way. */
    private long patience;
    /** The positions of its last read. It may lose as much, a page under way, by being taken in. */
    private long stride = LEAST_SETBACK;

    Replay(
            Kind kind,
            long serial,
            Map<Reader, Replay> byReader,
            Function<Scan.Observer, Scan> newScan,
            Consumer<EventReader> onLateAck,
            Reader first,
            long livePosition) {
        this.kind = kind;
        this.serial = serial;
        this.byReader = byReader;
        this.onLateAck = onLateAck;
        scan = newScan.apply(this::onEvent);
        firm = first.caller.firmId();
        place = first.place();
        patience = patienceAt(place, livePosition);
        add(first);
    }

    boolean isEmpty() {
        return readers.isEmpty();
    }

    List<Reader> readers() {
        return List.copyOf(readers);
    }

    boolean isCovered() {
        return place.isReachedFrom(coveredFrom);
    }

    boolean hasSentAllInTheRecords() {
        return place.position() >= lastWanted;
    }

    /** Takes a reader that is not before it, if that is near. It must hold no page. */
    boolean tryToTake(Reader reader, long livePosition) {
        boolean takes = reader.place().position() - place.position() <= patienceAt(reader.place(), livePosition)
                && feedWeight + weightOf(reader) <= MAX_FEED_WEIGHT;
        if (takes) {
            add(reader);
        }
        return takes;
    }

    /** The same for all the readers of another. */
    boolean tryToTake(Replay ahead, long livePosition) {
        long setback = Math.max(ahead.stride, ahead.place.position() - place.position());
        if (!kind.equals(ahead.kind)
                || isStuck
                || ahead.isStuck
                || setback > Math.min(ahead.patience, patienceAt(ahead.place, livePosition))
                || feedWeight + ahead.feedWeight > MAX_FEED_WEIGHT) {
            return false;
        }
        patience = Math.min(patience, ahead.patience - setback);
        for (Reader reader : ahead.readers()) {
            ahead.remove(reader);
            add(reader);
        }
        return true;
    }

    /** Brings the reader's place up to date. */
    void remove(Reader reader) {
        scan.leave(reader);
        forget(reader);
    }

    /** For one that has left the scan. */
    void forget(Reader reader) {
        readers.remove(reader);
        byReader.remove(reader);
        feedWeight -= weightOf(reader);
        topics = null;
    }

    /** One of its readers' place, which stands still in the reader itself. */
    Place placeOf(Reader reader) {
        return reader.place().advancedTo(scan.place());
    }

    int[] topics() {
        if (topics == null) {
            var all = new IntHashSet();
            for (Reader reader : readers) {
                for (int topic : reader.topics()) {
                    all.add(topic);
                }
            }
            topics = all.size() > Topic.MAX_IN_A_READ
                    ? new int[] {Topic.EVERYTHING}
                    : all.stream().mapToInt(Integer::intValue).toArray();
        }
        return topics;
    }

    /** Reads on from its place, until the budget is spent. Returns the cost, in bytes of history. */
    long read(Stretch whole, long budget) {
        Stretch stretch = whole.from(place);
        scan.seek(stretch.start());
        long cost = 0;
        DirectBuffer blocks = stretch.blocks();
        for (int block = stretch.first();
                block < stretch.end() && cost < budget && !isEmpty();
                block += EventBlock.length(blocks, block)) {
            scan.read(blocks, block);
            cost += EventBlock.length(blocks, block) + UPDATE_COST * scan.takeUpdates();
        }
        stride = Math.max(LEAST_SETBACK, scan.position() - place.position());
        place = place.advancedTo(scan.place());
        return cost;
    }

    private void onEvent(EventReader event, DirectBuffer buffer, int start) {
        if (event.beginsAnswer() && scan.sentAck()) {
            onLateAck.accept(event);
        }
    }

    private void add(Reader reader) {
        readers.add(reader);
        byReader.put(reader, this);
        feedWeight += weightOf(reader);
        topics = null;
        lastWanted = Math.max(lastWanted, reader.record == null ? Long.MAX_VALUE : reader.record.lastReportPosition());
        if (!reader.isCovered()) {
            coveredFrom = coveredFrom.orLater(Objects.requireNonNull(reader.coveredFrom));
        }
        scan.join(reader);
    }

    private static long patienceAt(Place from, long livePosition) {
        return Math.max(LEAST_PATIENCE, livePosition - from.position());
    }

    private static int weightOf(Reader reader) {
        if (reader.isCopy || (reader.isFeed && reader.instruments == null)) {
            return WHOLE_FEED_WEIGHT;
        }
        return reader.isFeed ? 1 : 0;
    }
}
