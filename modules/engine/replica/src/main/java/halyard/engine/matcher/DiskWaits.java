package halyard.engine.matcher;

import halyard.history.History;
import halyard.history.Reach;
import halyard.runtime.FairShare;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose lookups go to the disk, and whose to the archive, and sees that each ends before its gateway stops
 * waiting. Firms take turns at each. Each gets its {@link FairShare} of the places to read, and of those to wait in each rank.
 *
 * <p>No more are read at once than the disk answers within a few milliseconds, so that a cancel finds no long queue there.
 */
final class DiskWaits {
    private static final long MAX_WAIT_FOR_TURN_NS = 1_000_000_000;
    private static final long MAX_WAIT_NS = 1_250_000_000;
    private static final long REVIEW_INTERVAL_NS = 2_000_000;
    private static final long QUICK_READ_NS = 5_000_000;

    /** A firm's queue is long once its first has waited so long, or it has this part of all places. */
    private static final long LONG_QUEUE_NS = 50_000_000;

    private static final int LONG_QUEUE_PARTS = 64;

    private static final int LEAST_WINDOW = 32;
    /** Twice the readers. More help only while the file cache answers, when each reader takes many at once. */
    private static final int USUAL_WINDOW = 128;

    private static final long CACHED_READ_NS = 3_000_000;
    private static final int STARTS_A_TURN = 256;
    private static final int RANKS = DiskWait.Rank.values().length;
    private static final int FIRST_PLAIN_RANK = DiskWait.Rank.URGENT.ordinal() + 1;
    private static final int PLAIN_RANKS = RANKS - FIRST_PLAIN_RANK;
    /** One of so many of a firm's starts goes to a later rank, so that its cancels can't starve its other lookups. */
    private static final int STARTS_A_ROUND = 8;

    private final Loop loop;
    private final History history;
    private final Stage disk;
    private final Stage archive;
    private long seenProgress;
    private long nextReviewNs;

    /** It leaves over a quarter of {@code maxQuestions} to those that need no disk. */
    DiskWaits(Loop loop, History history, int maxQuestions) {
        this.loop = loop;
        this.history = history;
        disk = new Stage(Reach.DISK, Math.min(1024, maxQuestions / 8), maxQuestions / 2);
        archive = new Stage(Reach.ARCHIVE, Math.min(32, maxQuestions / 16), maxQuestions / 8);
    }

    /** Returns whether memory was enough to end it. */
    boolean tryInMemory(DiskWait wait) {
        return tryWithin(Reach.MEMORY, wait) == null;
    }

    /** A lookup only reads, so one that fails is given up alone. Returns null if it has ended, or the reach that it needs. */
    private @Nullable Reach tryWithin(Reach reach, DiskWait wait) {
        try {
            return history.within(reach, wait);
        } catch (RuntimeException e) {
            loop.survive("gives a lookup up", e);
            wait.giveUp();
            return null;
        }
    }

    /** Takes one that memory couldn't end, and that is of no use after {@code expiresNs}. It may be given up at once. */
    void add(DiskWait wait, long nowNs, long expiresNs) {
        wait.turnByNs = Math.min(expiresNs, nowNs + MAX_WAIT_FOR_TURN_NS);
        wait.addedNs = nowNs;
        disk.add(wait, nowNs);
    }

    /** Whether it would wait behind more of its firm's than keep the disk busy. */
    boolean meetsLongQueue(DiskWait wait, long nowNs) {
        ArrayDeque<DiskWait> queue = disk.lineOf(wait).of(wait.rank);
        return !queue.isEmpty()
                && (queue.size() > disk.maxWaiting / LONG_QUEUE_PARTS
                        || nowNs - queue.getFirst().addedNs > LONG_QUEUE_NS);
    }

    boolean isEmpty() {
        return disk.isEmpty() && archive.isEmpty();
    }

    /** Returns whether more could be done at once. */
    boolean work(long nowNs) {
        if (seenProgress != history.progress()) {
            seenProgress = history.progress();
            disk.retry(nowNs);
            archive.retry(nowNs);
        }
        if (nowNs >= nextReviewNs) {
            nextReviewNs = nowNs + REVIEW_INTERVAL_NS;
            disk.expire(nowNs);
            archive.expire(nowNs);
        }
        boolean more = disk.start(nowNs);
        return archive.start(nowNs) || more;
    }

    /** One firm's waits at one stage. */
    private static final class Line {
        final List<ArrayDeque<DiskWait>> byRank = new ArrayList<>();
        private int urgentReading;
        private int otherReading;
        long starts;
        boolean hasTurn;
        boolean hasUrgentTurn;
        final long[] queuesSinceNs = new long[RANKS];

        Line() {
            for (int rank = 0; rank < RANKS; rank++) {
                byRank.add(new ArrayDeque<>());
            }
        }

        int reading(boolean urgent) {
            return urgent ? urgentReading : urgentReading + otherReading;
        }

        void countReading(DiskWait wait, int change) {
            if (wait.rank == DiskWait.Rank.URGENT) {
                urgentReading += change;
            } else {
                otherReading += change;
            }
        }

        boolean sheds(DiskWait wait, long nowNs) {
            return nowNs - wait.addedNs > wait.shedding.waitNs
                    && nowNs - queuesSinceNs[wait.rank.ordinal()] > wait.shedding.burstNs;
        }

        ArrayDeque<DiskWait> of(DiskWait.Rank rank) {
            return byRank.get(rank.ordinal());
        }

        /** An empty one if none waits. */
        ArrayDeque<DiskWait> next(boolean urgent) {
            if (urgent) {
                return of(DiskWait.Rank.URGENT);
            }
            int first = starts % STARTS_A_ROUND == STARTS_A_ROUND - 1
                    ? 1 + (int) (starts / STARTS_A_ROUND % (PLAIN_RANKS - 1))
                    : 0;
            for (int i = 0; i < PLAIN_RANKS; i++) {
                ArrayDeque<DiskWait> queue = byRank.get(FIRST_PLAIN_RANK + (first + i) % PLAIN_RANKS);
                if (!queue.isEmpty()) {
                    return queue;
                }
            }
            return byRank.get(FIRST_PLAIN_RANK);
        }
    }

    private final class Stage {
        private final Reach reach;
        private final int maxReading;
        private final int maxWaiting;
        private final Int2ObjectHashMap<Line> byFirm = new Int2ObjectHashMap<>();
        private final ArrayDeque<Line> turns = new ArrayDeque<>();
        private final ArrayDeque<Line> urgentTurns = new ArrayDeque<>();
        private final ArrayDeque<DiskWait> reading = new ArrayDeque<>();
        private int waiting;

        /** How many may be reading. Urgent ones may go twice as far, since one firm gets only half of what is free. */
        private int window;

        Stage(Reach reach, int maxReading, int maxWaiting) {
            this.reach = reach;
            this.maxReading = maxReading;
            this.maxWaiting = maxWaiting;
            window = Math.min(maxReading, LEAST_WINDOW);
        }

        boolean isEmpty() {
            return waiting == 0 && reading.isEmpty();
        }

        void add(DiskWait wait, long nowNs) {
            Line line = lineOf(wait);
            ArrayDeque<DiskWait> queue = line.of(wait.rank);
            if (!FairShare.hasRoom(queue.size(), maxWaiting - waiting)) {
                wait.giveUp();
                return;
            }
            if (queue.isEmpty()) {
                line.queuesSinceNs[wait.rank.ordinal()] = nowNs;
            }
            queue.addLast(wait);
            waiting++;
            if (wait.rank == DiskWait.Rank.URGENT && !line.hasUrgentTurn) {
                line.hasUrgentTurn = true;
                urgentTurns.addLast(line);
            } else if (wait.rank != DiskWait.Rank.URGENT && !line.hasTurn) {
                line.hasTurn = true;
                turns.addLast(line);
            }
        }

        /** Returns whether more could start at once. */
        boolean start(long nowNs) {
            boolean more = start(true, Math.min(maxReading, 2 * window), nowNs);
            return start(false, window, nowNs) || more;
        }

        private boolean start(boolean urgent, int places, long nowNs) {
            ArrayDeque<Line> lines = urgent ? urgentTurns : turns;
            int started = 0;
            for (int passed = 0; passed < lines.size() && reading.size() < places && started < STARTS_A_TURN; ) {
                Line line = lines.removeFirst();
                ArrayDeque<DiskWait> queue = nextInTime(line, urgent, nowNs);
                if (queue.isEmpty()) {
                    line.hasUrgentTurn &= !urgent;
                    line.hasTurn &= urgent;
                    continue;
                }
                lines.addLast(line);
                if (!FairShare.hasRoom(line.reading(urgent), places - reading.size())) {
                    passed++;
                    continue;
                }
                passed = 0;
                started++;
                line.starts += urgent ? 0 : 1;
                waiting--;
                DiskWait wait = queue.removeFirst();
                wait.startedNs = nowNs;
                read(wait, line, nowNs);
            }
            return started == STARTS_A_TURN;
        }

        /** An empty one only if all the line's of that urgency are. */
        private ArrayDeque<DiskWait> nextInTime(Line line, boolean urgent, long nowNs) {
            ArrayDeque<DiskWait> queue = line.next(urgent);
            while (!queue.isEmpty()) {
                giveUpLate(line, queue, nowNs);
                if (!queue.isEmpty()) {
                    break;
                }
                queue = line.next(urgent);
            }
            return queue;
        }

        void retry(long nowNs) {
            boolean isInDemand = waiting > 0;
            for (int left = reading.size(); left > 0; left--) {
                DiskWait wait = reading.removeFirst();
                Line line = lineOf(wait);
                line.countReading(wait, -1);
                if (read(wait, line, nowNs)) {
                    long quickNs = window > USUAL_WINDOW ? CACHED_READ_NS : QUICK_READ_NS;
                    int change = nowNs - wait.startedNs > quickNs ? -1 : isInDemand ? 1 : 0;
                    window = Math.min(maxReading, Math.max(LEAST_WINDOW, Math.min(maxReading / 2, window + change)));
                }
            }
        }

        void expire(long nowNs) {
            for (int left = reading.size(); left > 0; left--) {
                DiskWait wait = reading.removeFirst();
                if (nowNs - wait.addedNs > MAX_WAIT_NS) {
                    lineOf(wait).countReading(wait, -1);
                    wait.giveUp();
                } else {
                    reading.addLast(wait);
                }
            }
            for (Line line : urgentTurns) {
                giveUpLate(line, line.of(DiskWait.Rank.URGENT), nowNs);
            }
            for (Line line : turns) {
                for (int rank = FIRST_PLAIN_RANK; rank < RANKS; rank++) {
                    giveUpLate(line, line.byRank.get(rank), nowNs);
                }
                if (reach == Reach.DISK) {
                    shedFromMiddle(line, nowNs);
                }
            }
        }

        private void giveUpLate(Line line, ArrayDeque<DiskWait> queue, long nowNs) {

            for (DiskWait first = queue.peekFirst(); first != null; first = queue.peekFirst()) {
                if (nowNs <= first.turnByNs && !(reach == Reach.DISK && line.sheds(first, nowNs))) {
                    return;
                }
                waiting--;
                queue.removeFirst().giveUp();
            }
        }

        /** New orders may be waiting behind a resubmission, which has longer. */
        private void shedFromMiddle(Line line, long nowNs) {
            ArrayDeque<DiskWait> queue = line.of(DiskWait.Rank.HOLDS_SESSION);
            for (int left = queue.size(); left > 0; left--) {
                DiskWait wait = queue.removeFirst();
                if (line.sheds(wait, nowNs)) {
                    waiting--;
                    wait.giveUp();
                } else {
                    queue.addLast(wait);
                }
            }
        }

        /** Returns whether it has left this stage. */
        private boolean read(DiskWait wait, Line line, long nowNs) {
            Reach needed = tryWithin(reach, wait);
            if (needed == Reach.ARCHIVE && reach == Reach.DISK) {
                archive.add(wait, nowNs);
            } else if (needed != null) {
                line.countReading(wait, 1);
                reading.addLast(wait);
                return false;
            }
            return true;
        }

        private Line lineOf(DiskWait wait) {
            return byFirm.computeIfAbsent(wait.firm, (int firm) -> new Line());
        }
    }
}
