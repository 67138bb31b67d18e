package halyard.engine.matcher;

import halyard.history.History;
import halyard.history.Reach;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Decides whose lookups go to the disk, and whose to the archive, and sees that each ends before its gateway stops
 * waiting. Firms take turns at each. A firm may have only as many reading, or waiting in one rank, as places are still free.
 */
final class DiskWaits {
    private static final long MAX_WAIT_FOR_TURN_NS = 1_000_000_000;
    private static final long MAX_WAIT_NS = 1_250_000_000;
    private static final long REVIEW_INTERVAL_NS = 10_000_000;
    private static final int STARTS_A_TURN = 256;
    private static final int RANKS = DiskWait.Rank.values().length;

    private final History history;
    private final Stage disk;
    private final Stage archive;
    private long seenProgress;
    private long nextReviewNs;

    /** It leaves over a quarter of {@code maxQuestions} to those that need no disk. */
    DiskWaits(History history, int maxQuestions) {
        this.history = history;
        disk = new Stage(Reach.DISK, Math.min(256, maxQuestions / 8), maxQuestions / 2);
        archive = new Stage(Reach.ARCHIVE, Math.min(32, maxQuestions / 16), maxQuestions / 8);
    }

    /** Returns whether memory was enough to end it. */
    boolean tryInMemory(DiskWait wait) {
        return history.within(Reach.MEMORY, wait) == null;
    }

    /** Takes one that memory couldn't end, and that is of no use after {@code expiresNs}. It may be given up at once. */
    void add(DiskWait wait, long nowNs, long expiresNs) {
        wait.turnByNs = Math.min(expiresNs, nowNs + MAX_WAIT_FOR_TURN_NS);
        wait.answerByNs = nowNs + MAX_WAIT_NS;
        disk.add(wait);
    }

    boolean isEmpty() {
        return disk.isEmpty() && archive.isEmpty();
    }

    /** Returns whether more could be done at once. */
    boolean work(long nowNs) {
        if (seenProgress != history.progress()) {
            seenProgress = history.progress();
            disk.retry();
            archive.retry();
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
        int reading;
        boolean hasTurn;

        Line() {
            for (int rank = 0; rank < RANKS; rank++) {
                byRank.add(new ArrayDeque<>());
            }
        }

        /** An empty one if none waits. */
        ArrayDeque<DiskWait> next() {
            int rank = 0;
            while (rank < RANKS - 1 && byRank.get(rank).isEmpty()) {
                rank++;
            }
            return byRank.get(rank);
        }
    }

    private final class Stage {
        private final Reach reach;
        private final int maxReading;
        private final int maxWaiting;
        private final Int2ObjectHashMap<Line> byFirm = new Int2ObjectHashMap<>();
        private final ArrayDeque<Line> turns = new ArrayDeque<>();
        private final ArrayDeque<DiskWait> reading = new ArrayDeque<>();
        private int waiting;

        Stage(Reach reach, int maxReading, int maxWaiting) {
            this.reach = reach;
            this.maxReading = maxReading;
            this.maxWaiting = maxWaiting;
        }

        boolean isEmpty() {
            return waiting == 0 && reading.isEmpty();
        }

        void add(DiskWait wait) {
            Line line = lineOf(wait);
            ArrayDeque<DiskWait> queue = line.byRank.get(wait.rank.ordinal());
            if (queue.size() >= maxWaiting - waiting) {
                wait.giveUp();
                return;
            }
            queue.addLast(wait);
            waiting++;
            if (!line.hasTurn) {
                line.hasTurn = true;
                turns.addLast(line);
            }
        }

        /** Returns whether more could start at once. */
        boolean start(long nowNs) {
            int started = 0;
            for (int passed = 0; passed < turns.size() && reading.size() < maxReading && started < STARTS_A_TURN; ) {
                Line line = turns.removeFirst();
                ArrayDeque<DiskWait> queue = line.next();
                line.hasTurn = !queue.isEmpty();
                if (!line.hasTurn) {
                    continue;
                }
                turns.addLast(line);
                if (line.reading >= maxReading - reading.size()) {
                    passed++;
                    continue;
                }
                passed = 0;
                started++;
                waiting--;
                DiskWait wait = queue.removeFirst();
                if (nowNs > wait.turnByNs) {
                    wait.giveUp();
                } else {
                    read(wait, line);
                }
            }
            return started == STARTS_A_TURN;
        }

        void retry() {
            for (int left = reading.size(); left > 0; left--) {
                DiskWait wait = reading.removeFirst();
                Line line = lineOf(wait);
                line.reading--;
                read(wait, line);
            }
        }

        void expire(long nowNs) {
            for (int left = reading.size(); left > 0; left--) {
                DiskWait wait = reading.removeFirst();
                if (nowNs > wait.answerByNs) {
                    lineOf(wait).reading--;
                    wait.giveUp();
                } else {
                    reading.addLast(wait);
                }
            }
            for (Line line : turns) {
                for (ArrayDeque<DiskWait> queue : line.byRank) {
                    while (!queue.isEmpty() && nowNs > queue.getFirst().turnByNs) {
                        waiting--;
                        queue.removeFirst().giveUp();
                    }
                }
            }
        }

        private void read(DiskWait wait, Line line) {
            Reach needed = history.within(reach, wait);
            if (needed == Reach.ARCHIVE && reach == Reach.DISK) {
                archive.add(wait);
            } else if (needed != null) {
                line.reading++;
                reading.addLast(wait);
            }
        }

        private Line lineOf(DiskWait wait) {
            return byFirm.computeIfAbsent(wait.firm, (int firm) -> new Line());
        }
    }
}
