package halyard.gateway.reports;

import halyard.events.EventReader;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.queries.Queries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gathers a shard's readers that are behind into {@link Replay}s, and gives those their turns. A replay takes in the ones
 * that are shortly ahead of it, so a crowd makes few passes over the history however its readers trickle in.
 */
final class Replays {
    /** What a step costs at least, in bytes of history read. */
    private static final int STEP_COST = 1024;

    private static final Comparator<Place> EARLIEST_FIRST =
            Comparator.comparingLong(Place::position).thenComparingLong(Place::offset);

    private final AwakeClock clock;
    private final Scan live;
    private final RecentHistory recent;
    private final Pages pages;
    private final Function<Scan.Observer, Scan> newScan;
    private final Consumer<EventReader> onLateAck;
    private final Consumer<Reader> onLeft;
    private final List<Reader> newcomers = new ArrayList<>();
    private final Rotation<Replay> due = new Rotation<>();
    private final TreeSet<Replay> byPlace = new TreeSet<>(Comparator.<Replay>comparingInt(each -> each.kind.feedsOf())
            .thenComparing(each -> each.kind.isRecent())
            .thenComparing(each -> each.place, EARLIEST_FIRST)
            .thenComparingLong(each -> each.serial));
    private final IdentityHashMap<Reader, Replay> byReader = new IdentityHashMap<>();
    private long lastSerial;

    /**
     * @param newScan makes a scan that hands its second argument the readers whose clients are backed up
     * @param onLateAck hears each ack that a replay has sent
     * @param onLeft gets back each reader that is not removed, with its place brought up to date
     */
    Replays(
            AwakeClock clock,
            Queries queries,
            Scan live,
            RecentHistory recent,
            BiFunction<Scan.Observer, Consumer<Reader>, Scan> newScan,
            Consumer<EventReader> onLateAck,
            Consumer<Reader> onLeft) {
        this.clock = clock;
        this.live = live;
        this.recent = recent;
        this.newScan = observer -> newScan.apply(observer, this::onBackedUp);
        this.onLateAck = onLateAck;
        this.onLeft = onLeft;
        pages = new Pages(clock, queries, live, this::schedule, this::onUnreadable);
    }

    boolean isIdle() {
        return byPlace.isEmpty() && newcomers.isEmpty();
    }

    /** Whether what the reader lacks next is in this gateway's memory, and it waits for nobody who lacks more. */
    boolean isInRecent(Reader reader) {
        Replay replay = byReader.get(reader);
        return replay != null ? isInRecent(replay) : reader.isCovered() && recent.reaches(reader.place());
    }

    /** It stands still in the reader itself while that is in a replay. */
    Place placeOf(Reader reader) {
        Replay replay = byReader.get(reader);
        return replay == null ? reader.place() : replay.placeOf(reader);
    }

    /** The live stream must cover it from some place on. */
    void add(Reader reader) {
        newcomers.add(reader);
    }

    void remove(Reader reader) {
        Replay replay = byReader.get(reader);
        if (replay != null) {
            replay.remove(reader);
            endIfEmpty(replay);
        }
    }

    /** Spends about so many bytes of history read. Returns whether more could be done at once. */
    boolean work(long budget) {
        gatherNewcomers();
        for (long left = budget; left > 0; ) {
            Replay next = due.poll(party -> true);
            if (next == null) {
                break;
            }
            left -= next.isEmpty() ? 0 : STEP_COST + step(next, left);
        }
        pages.work();
        return !due.isEmpty();
    }

    private void gatherNewcomers() {
        if (newcomers.isEmpty()) {
            return;
        }
        newcomers.removeIf(reader -> reader.ended);
        newcomers.sort(Comparator.comparing(Reader::place, EARLIEST_FIRST));
        Map<Replay.Kind, Replay> gathering = new HashMap<>();
        for (Reader reader : newcomers) {
            var kind = new Replay.Kind(reader.isFeed || reader.isCopy ? reader.caller.firmId() : 0, isInRecent(reader));
            Replay replay = gathering.get(kind);
            if (replay == null || !replay.tryToTake(reader, live.position())) {
                replay = new Replay(kind, ++lastSerial, byReader, newScan, onLateAck, reader, live.position());
                gathering.put(kind, replay);
                byPlace.add(replay);
                schedule(replay);
            }
        }
        newcomers.clear();
    }

    /** A firm is four parties, so that neither its feeds nor its long replays hold up its reports that are just behind. */
    private void schedule(Replay replay) {
        due.add(4 * replay.firm + (replay.kind.feedsOf() == 0 ? 0 : 2) + (replay.page == null ? 0 : 1), replay);
    }

    /** Returns the cost. */
    private long step(Replay replay, long budget) {
        Replay.Page page = replay.page;
        if (page == null && joinsTheOneBehind(replay)) {
            return 0;
        }
        if (page == null) {
            takeInThoseAhead(replay);
        }
        Stretch stretch = page != null ? page.stretch : isInRecent(replay) ? recent.stretchAt(replay.place) : null;
        if (stretch == null) {
            pages.fetchFor(replay);
            return 0;
        }
        byPlace.remove(replay);
        long cost = replay.read(stretch, budget);
        if (page != null && replay.place.offset() >= page.endOffset) {
            pages.release(replay);
        }
        if (replay.place.isReachedFrom(live.place()) || replay.hasSentAllInTheRecords()) {
            replay.readers().forEach(reader -> handBack(reader, replay));
        }
        if (!endIfEmpty(replay)) {
            byPlace.add(replay);
            schedule(replay);
        }
        return cost;
    }

    /** That one may be waiting for its turn to ask for a page. */
    private boolean joinsTheOneBehind(Replay replay) {
        Replay behind = byPlace.lower(replay);
        return behind != null && behind.page == null && behind.tryToTake(replay, live.position()) && endIfEmpty(replay);
    }

    private void takeInThoseAhead(Replay replay) {
        Replay ahead = byPlace.higher(replay);
        while (ahead != null && replay.tryToTake(ahead, live.position())) {
            endIfEmpty(ahead);
            ahead = byPlace.higher(replay);
        }
    }

    private boolean isInRecent(Replay replay) {
        return replay.isCovered() && recent.reaches(replay.place);
    }

    /** Those who are further on may not need what has failed to come. */
    private void onUnreadable(Replay replay) {
        long position = replay.place.position() + 1;
        for (Reader reader : replay.readers()) {
            if (replay.placeOf(reader).position() < position) {
                reader.onUnreadable(position, clock.nowNs());
            } else if (!reader.ended) {
                handBack(reader, replay);
            }
        }
        endIfEmpty(replay);
    }

    private void handBack(Reader reader, Replay replay) {
        replay.remove(reader);
        onLeft.accept(reader);
    }

    private void onBackedUp(Reader reader) {
        Replay replay = byReader.get(reader);
        if (replay != null) {
            replay.forget(reader);
            onLeft.accept(reader);
        }
    }

    private boolean endIfEmpty(Replay replay) {
        if (replay.isEmpty()) {
            byPlace.remove(replay);
            pages.release(replay);
        }
        return replay.isEmpty();
    }
}
