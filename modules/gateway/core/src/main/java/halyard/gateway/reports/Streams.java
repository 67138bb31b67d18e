package halyard.gateway.reports;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Position;
import halyard.gateway.base.Waitlist;
import halyard.gateway.directory.Logins;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.queries.Queries;
import halyard.gateway.queries.SessionRecords;
import halyard.gateway.uplink.EventFilter;
import halyard.orders.SessionRecord;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/**
 * A shard's report streams and feeds. A reader is either live or behind. One that is behind costs no memory, and is
 * served as its client drains, by a {@link Replay}: from the recent history if that reaches back far enough, or else from a
 * replica. Replays have a budget in each turn, so no crowd holds up acks.
 *
 * <p>Any of these blocks may be excerpts, which serve only the readers that they cover.
 */
public final class Streams {
    /** How often to look whether a client has drained. */
    public static final long POLL_NS = 1_000_000;

    /** What a turn may spend on catch-up when the live stream is idle, in bytes of history read. */
    private static final int CATCH_UP_BYTES = 64 << 10;
    /** Of one firm. */
    private static final int FEEDS_LIVE_IN_A_BUSY_TURN = 16;

    private static final int UPDATES_OF_A_BUSY_TURN = 16_384;

    private final AwakeClock clock;
    private final SessionRecords records;
    private final Logins logins;
    private final Coverage coverage;
    private final RecentHistory recent;
    private final Scan live;
    private final Replays replays;
    /** Those that are neither live nor in a replay, and have yet to be looked at. */
    private final ArrayDeque<Reader> loose = new ArrayDeque<>();
    /** Those that wait for their clients, or for their logons' answers. */
    private final Waitlist<Reader> blocked =
            new Waitlist<>(reader -> reader.ended || (isReady(reader) && loose.add(reader)));

    private final Int2IntCounterMap feedsByFirm = new Int2IntCounterMap(0);
    /** A reader can join a scan only between blocks. */
    private boolean isReadingLive;

    private long liveUpdatesThisTurn;
    private long liveBytesThisTurn;
    private long nextLookNs;

    /** {@code observer} hears the live stream. */
    public Streams(
            Context context,
            Logins logins,
            Queries queries,
            SessionRecords records,
            EventFilter eventFilter,
            ShardRules rules,
            Scan.Observer observer,
            AckListener acks) {
        this.clock = context.clock();
        this.records = records;
        this.logins = logins;
        coverage = new Coverage(eventFilter);
        recent = new RecentHistory(context.settings().recentBytes());
        live = new Scan(rules, acks, observer, this::fallBehind);
        replays = new Replays(
                clock,
                queries,
                live,
                recent,
                (ownObserver, onBackedUp) -> new Scan(rules, acks, ownObserver, onBackedUp),
                acks::onLateAck,
                loose::add);
    }

    public boolean isStarted() {
        return live.offset() != Place.NO_OFFSET;
    }

    /** The last position that the live stream has read to its end, or {@link Position#NONE}. */
    public long position() {
        return live.position();
    }

    public long offset() {
        return live.offset();
    }

    public void start(long position, long historyOffset) {
        live.seek(new Place(position, historyOffset, null));
        List<Reader> early = List.copyOf(loose);
        loose.clear();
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
    public void expect(Reader reader) {
        coverage.add(reader, live);
    }

    /** Returns whether the live stream covers more from now on. */
    public boolean onFiltered(long version) {
        return coverage.onEcho(version, live, reader -> {
            if (reader.awaitsCover) {
                reader.awaitsCover = false;
                loose.add(reader);
            }
        });
    }

    /** Where a reader starts that wants nothing from before.  It lies before all others until the stream has started. */
    Place now() {
        return Place.after(live.position() + (live.isInsideGroup() ? 1 : 0));
    }

    /** Starts a reader that is expected, from where a view of the shard stood. */
    public void addAt(Reader reader, Place place) {
        reader.place = place;
        add(reader);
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
        if (reader.start != null) {
            reader.recipient.forget(reader.start);
        }
        coverage.remove(reader);
        replays.remove(reader);
        if (reader.live) {
            reader.live = false;
            live.leave(reader);
        }
    }

    /** All that the reader wants up to this position has been sent. */
    public long positionOf(Reader reader) {
        if (!isStarted() || reader.place == null || reader.doubted || reader.seen > live.position()) {
            return Position.NONE;
        }
        return reader.live
                ? Math.max(reader.place.position(), live.position())
                : replays.placeOf(reader).position();
    }

    /** Whether the reader has been sent exactly the whole groups that the live stream has read. */
    public boolean isLevel(Reader reader) {
        return reader.live && !live.isInsideGroup() && reader.place().position() <= live.position();
    }

    /** Whether the reader has been sent nothing of the position after its own. */
    public boolean isBetweenGroups(Reader reader) {
        return reader.live ? !live.isInsideGroup() : replays.placeOf(reader).group() == null;
    }

    /** Whether the live stream's current action is likely to reach the reader without a trip to a replica. */
    public boolean reportsSoon(Reader reader, EventReader event) {
        return !reader.doubted
                && reader.lacks(event.position, live.offset())
                && event.reportNumber > reader.reportNumber
                && replays.isInRecent(reader);
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        // Catch-up must outrun the live stream, but not hold up its acks for long.
        long budget = CATCH_UP_BYTES + 3 * liveBytesThisTurn;
        liveUpdatesThisTurn = 0;
        liveBytesThisTurn = 0;
        if (!isStarted() || (loose.isEmpty() && blocked.isEmpty() && replays.isIdle()) || logins.areStale()) {
            return Long.MAX_VALUE;
        }
        if (clock.nowNs() >= nextLookNs) {
            nextLookNs = clock.nowNs() + POLL_NS;
            blocked.look();
        }
        placeLoose();
        boolean hasMore = replays.work(budget);
        return placeLoose() || hasMore ? 0 : POLL_NS;
    }

    /** Returns whether there were any. */
    private boolean placeLoose() {
        boolean hadAny = !loose.isEmpty();
        while (!loose.isEmpty()) {
            Reader reader = loose.remove();
            skipToRecord(reader);
            if (reader.coveredFrom == null) {
                reader.awaitsCover = true;
            } else if (!isReady(reader)) {
                blocked.add(reader);
            } else if (!tryToGoLive(reader)) {
                replay(reader);
            }
        }
        return hadAny;
    }

    /** No history is fetched for a session until its record has shown that there may be something in it. */
    private void replay(Reader reader) {
        if (reader.isFeed || reader.hasAskedForRecord || replays.isInRecent(reader)) {
            replays.add(reader);
            return;
        }
        reader.hasAskedForRecord = true;
        records.read(reader.caller.key, record -> {
            reader.record = record;
            loose.add(reader);
        });
    }

    private void skipToRecord(Reader reader) {
        SessionRecord record = reader.record;
        if (record != null && reader.hasAllIn(record)) {
            reader.record = null;
            reader.place = reader.place()
                    .orLater(record.position() > live.position() ? live.place() : Place.after(record.position()));
        }
    }

    private void fallBehind(Reader reader) {
        reader.live = false;
        loose.add(reader);
    }

    private boolean tryToGoLive(Reader reader) {
        if (reader.place().isReachedFrom(live.place()) && isReady(reader)) {
            reader.live = true;
            reader.lacksAll = reader.lacks(live.position() + 1, live.offset());
            live.join(reader);
        }
        return reader.live;
    }

    private static boolean isReady(Reader reader) {
        return !reader.ended
                && reader.coveredFrom != null
                && !reader.caller.is(Caller.HELD)
                && reader.caller.outflow.hasRoom();
    }

    /** A firm's surplus of whole feeds goes on as a catch-up, which gets only what the turn can spare. */
    private void dropSurplusFeeds() {
        feedsByFirm.clear();
        List<Reader> feeds = live.wholeFeeds();
        for (int i = feeds.size() - 1; i >= 0; i--) {
            Reader reader = feeds.get(i);
            if (feedsByFirm.incrementAndGet(reader.caller.firmId()) > FEEDS_LIVE_IN_A_BUSY_TURN) {
                live.leave(reader);
                fallBehind(reader);
            }
        }
    }
}
