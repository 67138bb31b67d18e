package halyard.gateway.core.streams;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.Context;
import halyard.gateway.core.directory.ShardRules;
import halyard.gateway.core.queries.Queries;
import halyard.gateway.core.queries.SessionRecords;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.EventFilter;
import halyard.orders.Action;
import halyard.orders.SessionRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's report streams and feeds. A reader is either live or behind. One that is behind costs no memory, and is
 * served as its client drains: from the recent history if that reaches back far enough, or else from a replica. Each
 * piece of history that is read serves every reader that can use it, so crowds merge as they go. Catch-up has a
 * budget in each turn, which firms get in rotation, so no crowd holds up acks or another firm.
 *
 * <p>Any of these blocks may be excerpts, which serve only the readers that they cover.
 */
public final class Streams {
    /** How often to look whether a client has drained. */
    public static final long POLL_NS = 1_000_000;

    /** What a turn may spend on catch-up when the live stream is idle, in bytes of history read. */
    private static final int CATCH_UP_BYTES = 64 << 10;
    /** Sending one feed update costs about as much as reading this many bytes. */
    private static final int UPDATE_COST = 32;
    /** Of one firm. A block goes whole to all of them, so this bounds the shortest piece of catch-up. */
    private static final int FEEDS_IN_A_CATCH_UP = 8;
    /** Of one firm. */
    private static final int FEEDS_LIVE_IN_A_BUSY_TURN = 16;

    private static final int UPDATES_OF_A_BUSY_TURN = 16_384;
    private static final Comparator<Reader> REARMOST_FIRST =
            Comparator.comparingLong(reader -> reader.place().position());

    private final AwakeClock clock;
    private final Pages pages;
    private final SessionRecords records;
    private final Coverage coverage;
    private final RecentHistory recent;
    private final Scan live;
    private final Scan catchUp;
    private final Consumer<Action> onLateAck;
    private final List<Reader> behind = new ArrayList<>();
    private final List<Reader> riders = new ArrayList<>();
    private final Int2IntCounterMap feedsByFirm = new Int2IntCounterMap(0);
    private final Long2LongHashMap lastServed = new Long2LongHashMap(0);
    /** A reader can join a scan only between blocks. */
    private boolean isReadingLive;

    private long servings;
    private long liveUpdatesThisTurn;
    private long liveBytesThisTurn;
    private long nextLookNs;

    /** {@code observer} hears the live stream, and {@code onLateAck} each ack that a catch-up has sent. */
    public Streams(
            Context context,
            Queries queries,
            SessionRecords records,
            EventFilter eventFilter,
            FeedUpdate update,
            ShardRules rules,
            Scan.Observer observer,
            Consumer<Action> onLateAck) {
        this.clock = context.clock();
        this.records = records;
        coverage = new Coverage(eventFilter);
        recent = new RecentHistory(context.settings().recentBytes());
        live = new Scan(update, rules, observer, this::fallBehind);
        this.onLateAck = onLateAck;
        catchUp = new Scan(update, rules, this::onCatchUpEvent, reader -> {});
        pages = new Pages(clock, queries, behind, live, this::wantsPage, () -> nextLookNs = 0);
    }

    public boolean isStarted() {
        return live.offset() != Place.NO_OFFSET;
    }

    /** The last position that the live stream has read to its end, or {@link Session#NO_POSITION}. */
    public long position() {
        return live.position();
    }

    public long offset() {
        return live.offset();
    }

    public void start(long position, long historyOffset) {
        live.seek(new Place(position, historyOffset, null));
        List<Reader> early = List.copyOf(behind);
        behind.clear();
        early.forEach(this::add);
    }

    public void onLiveBlock(DirectBuffer buffer, int block) {
        recent.append(buffer, block, live);
        isReadingLive = true;
        live.read(buffer, block);
        isReadingLive = false;
        liveBytesThisTurn += EventBlock.length(buffer, block);
        liveUpdatesThisTurn += live.takeUpdates();
        if (liveUpdatesThisTurn > UPDATES_OF_A_BUSY_TURN) {
            dropSurplusFeeds();
        }
    }

    /** Has the live stream take in what a reader will want. */
    void expect(Reader reader) {
        coverage.add(reader, live);
    }

    /** Returns whether the live stream covers more from now on. */
    public boolean onFiltered(long version) {
        nextLookNs = 0;
        return coverage.onEcho(version, live);
    }

    /** Where a reader starts that wants nothing from before.  It lies before all others until the stream has started. */
    Place now() {
        return Place.after(live.position() + (live.isInsideGroup() ? 1 : 0));
    }

    void add(Reader reader) {
        if (isStarted() && reader.place == null) {
            reader.place = now();
        }
        if (!isStarted() || isReadingLive || !tryToGoLive(reader)) {
            fallBehind(reader);
        }
    }

    public void remove(Reader reader) {
        reader.ended = true;
        coverage.remove(reader);
        if (reader.live) {
            reader.live = false;
            live.leave(reader);
        }
    }

    /** All that the reader wants up to this position has been sent. */
    public long positionOf(Reader reader) {
        if (!isStarted() || reader.place == null || reader.doubted || reader.seen > live.position()) {
            return Session.NO_POSITION;
        }
        return reader.live ? Math.max(reader.place.position(), live.position()) : reader.place.position();
    }

    /** Whether the reader has been sent exactly the whole groups that the live stream has read. */
    boolean isLevel(Reader reader) {
        return reader.live && !live.isInsideGroup() && reader.place().position() <= live.position();
    }

    /** Whether the ack of the live stream's current action has gone to its session. */
    public boolean sentLiveAck() {
        return live.sentAck();
    }

    /** Whether the live stream's current action is likely to reach the reader without a trip to a replica. */
    public boolean reportsSoon(Reader reader, EventReader event) {
        return !reader.doubted
                && reader.lacks(event.position, live.offset())
                && event.reportNumber > reader.reportNumber
                && isInRecent(reader);
    }

    /** Returns how long it can wait for its next turn. */
    public long work() {
        // Catch-up must outrun the live stream, but not hold up its acks for long.
        long budget = CATCH_UP_BYTES + 3 * liveBytesThisTurn;
        liveUpdatesThisTurn = 0;
        liveBytesThisTurn = 0;
        if (behind.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (clock.nowNs() < nextLookNs) {
            return POLL_NS;
        }
        behind.removeIf(reader -> reader.ended || (isStarted() && tryToGoLive(reader)));
        if (!isStarted()) {
            return Long.MAX_VALUE;
        }
        pages.work();
        do {
            Reader next = nextToServe();
            if (next == null) {
                pages.work();
                nextLookNs = clock.nowNs() + POLL_NS;
                return POLL_NS;
            }
            budget -= serve(next, budget);
        } while (budget > 0);
        return 0;
    }

    private void onCatchUpEvent(EventReader event, DirectBuffer buffer, int start) {
        if (event.kind == EventKind.ACTION && catchUp.sentAck()) {
            onLateAck.accept(event.action);
        }
    }

    private void fallBehind(Reader reader) {
        reader.live = false;
        behind.add(reader);
    }

    private boolean tryToGoLive(Reader reader) {
        if (!reader.ended
                && reader.coveredFrom != null
                && reader.place().isReachedFrom(live.place())
                && isReady(reader)) {
            reader.live = true;
            live.join(reader);
        }
        return reader.live;
    }

    private boolean isInRecent(Reader reader) {
        return reader.isCovered() && recent.reaches(reader.place());
    }

    private static boolean isReady(Reader reader) {
        return !reader.ended && !reader.session.start.isHeld() && reader.session.outflow.hasRoom();
    }

    /** No history is read for a session until its record has shown that there may be something in it. */
    private boolean wantsPage(Reader reader) {
        if (!needsHistory(reader)) {
            return false;
        }
        if (!reader.isFeed && !reader.hasAskedForRecord) {
            reader.hasAskedForRecord = true;
            reader.awaitsRecord = true;
            records.read(reader.session.key, record -> onRecord(reader, record));
        }
        return !reader.awaitsRecord;
    }

    private void onRecord(Reader reader, @Nullable SessionRecord record) {
        reader.awaitsRecord = false;
        nextLookNs = 0;
        if (record != null && !reader.live && reader.hasAllIn(record)) {
            reader.place = reader.place()
                    .orLater(record.position() > live.position() ? live.place() : Place.after(record.position()));
        }
    }

    private boolean needsHistory(Reader reader) {
        return reader.coveredFrom != null
                && !isInRecent(reader)
                && !reader.place().isReachedFrom(live.place())
                && isReady(reader);
    }

    /** A firm's surplus of whole feeds goes on as a catch-up, which gets only what the turn can spare. */
    private void dropSurplusFeeds() {
        feedsByFirm.clear();
        List<Reader> feeds = live.wholeFeeds();
        for (int i = feeds.size() - 1; i >= 0; i--) {
            Reader reader = feeds.get(i);
            if (feedsByFirm.incrementAndGet(reader.session.firmId()) > FEEDS_LIVE_IN_A_BUSY_TURN) {
                live.leave(reader);
                fallBehind(reader);
            }
        }
    }

    /** Parties take turns. Within one, reports go before feeds, and then the rearmost first. */
    private @Nullable Reader nextToServe() {
        Reader next = null;
        long nextServed = Long.MAX_VALUE;
        for (Reader reader : behind) {
            long served = lastServed.get(partyOf(reader));
            if ((next == null || served < nextServed || (served == nextServed && goesBefore(reader, next)))
                    && (isInRecent(reader) || pages.heldFor(reader) != null)
                    && isReady(reader)) {
                next = reader;
                nextServed = served;
            }
        }
        return next;
    }

    /** A firm's readers that are just behind are one party, and its replays another. */
    private long partyOf(Reader reader) {
        return 2L * reader.session.firmId() + (isInRecent(reader) ? 0 : 1);
    }

    private static boolean goesBefore(Reader reader, Reader other) {
        return reader.isFeed == other.isFeed ? reader.place().isBefore(other.place()) : other.isFeed;
    }

    /** Reads blocks to a reader, and to others whose places lie among them, until the budget is spent. Returns the cost. */
    private long serve(Reader leader, long budget) {
        lastServed.put(partyOf(leader), ++servings);
        Pages.Page page = isInRecent(leader) ? null : pages.heldFor(leader);
        Stretch stretch = (page == null ? recent.stretchAt(leader.place()) : page.stretch()).from(leader.place());
        catchUp.seek(stretch.start());
        board(leader, stretch, page == null ? Reader::isCovered : page::serves);
        long cost = 0;
        DirectBuffer blocks = stretch.blocks();
        for (int block = stretch.first();
                block < stretch.end() && cost < budget;
                block += EventBlock.length(blocks, block)) {
            catchUp.read(blocks, block);
            cost += EventBlock.length(blocks, block) + UPDATE_COST * catchUp.takeUpdates();
        }
        for (Reader reader : riders) {
            if (!reader.backedUp) {
                catchUp.leave(reader);
            }
        }
        riders.clear();
        behind.removeIf(this::tryToGoLive);
        return Math.max(cost, EventBlock.MAX_LENGTH);
    }

    private void board(Reader leader, Stretch stretch, Predicate<Reader> covered) {
        long lastPosition = stretch.finish().position();
        for (Reader reader : behind) {
            Place place = reader.place();
            if (!reader.equals(leader)
                    && place.position() <= lastPosition
                    && covered.test(reader)
                    && place.isReachedFrom(stretch.start())
                    && isReady(reader)) {
                riders.add(reader);
            }
        }
        riders.sort(REARMOST_FIRST);
        riders.add(0, leader);
        feedsByFirm.clear();
        int seated = 0;
        for (int i = 0; i < riders.size(); i++) {
            Reader reader = riders.get(i);
            if (!reader.isFeed || feedsByFirm.incrementAndGet(reader.session.firmId()) <= FEEDS_IN_A_CATCH_UP) {
                riders.set(seated++, reader);
                catchUp.join(reader);
            }
        }
        riders.subList(seated, riders.size()).clear();
    }
}
