package halyard.gateway.feed;

import halyard.gateway.reports.ShardReports;
import halyard.gateway.reports.Streams;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Goes round one thread's subscribers, and sends each what it lacks in one write. A write costs as much as a few hundred updates
 * in it, so rounds come further apart the more they write to. See journal/feed-nodes.md.
 */
public final class FeedRounds {
    private static final long GAP_NS_A_WRITE = 200_000;
    private static final long GAP_NS_BY_ROOT_OF_WRITES = 700_000;
    private static final long MAX_GAP_NS = 20_000_000;
    private static final int VISITS_LIKE_A_WRITE = 64;

    // A round takes as many turns as it needs, so that nothing else on the thread waits for long.
    private static final int WRITES_A_TURN = 48;
    private static final int WORDS_A_TURN = 48 << 10;

    /** A subscription's readers. They are visited together, so that they share a write. */
    static final class Readers {
        private final @Nullable LogReader[] byShard;
        private boolean isInRound;
        private boolean isBehind;

        Readers(int shardCount) {
            byShard = new LogReader[shardCount];
        }
    }

    private final Loop loop;
    private final Visit visit = new Visit();
    private final ArrayDeque<Readers> round = new ArrayDeque<>();
    /** They get what the rounds leave of each turn. */
    private final ArrayDeque<Readers> behind = new ArrayDeque<>();

    private @Nullable FeedHub hub;
    private int subscriptions;
    private int leftInRound;
    private int writesInRound;
    private long roundBeganNs;
    private long seenVersion;
    private boolean someoneWaits;
    private volatile boolean awaitsNews;

    public FeedRounds(Loop loop) {
        this.loop = loop;
    }

    /** Without a hub, the replicas serve every subscription. */
    public void use(FeedHub nodesHub) {
        hub = nodesHub;
        nodesHub.onPublished(() -> {
            if (awaitsNews) {
                awaitsNews = false;
                loop.wake();
            }
        });
    }

    void countSubscriptions(int change) {
        subscriptions += change;
        if (hub != null) {
            hub.countSubscriptions(change);
        }
    }

    /** Null unless the node has one of the history that this thread reads. */
    @Nullable
    FeedLog logOf(ShardReports shard) {
        FeedLog log = hub == null ? null : hub.logOf(shard.index);
        return log != null && !log.isClosed() && shard.streams.isStarted() && log.era == shard.era() ? log : null;
    }

    void add(Readers readers, int shard, LogReader reader) {
        readers.byShard[shard] = reader;
        if (!readers.isInRound) {
            readers.isInRound = true;
            round.add(readers);
        }
        queue(readers);
        Objects.requireNonNull(hub).wake();
    }

    /** For a core that starts anew. */
    public void clear() {
        round.stream()
                .flatMap(readers -> Arrays.stream(readers.byShard))
                .filter(Objects::nonNull)
                .forEach(LogReader::end);
        countSubscriptions(-subscriptions);
    }

    /** Returns how long it can wait for its next turn. */
    public long work(long nowNs) {
        if (hub == null || round.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (leftInRound == 0 && waitNs(hub, nowNs) == 0) {
            seenVersion = hub.version();
            someoneWaits = false;
            roundBeganNs = nowNs;
            leftInRound = round.size();
            writesInRound = 0;
        }
        visit.nowNs = nowNs;
        goOnWithRound();
        serveThoseBehind();
        hub.countSent(visit.messages);
        visit.messages = 0;
        return leftInRound > 0 || !behind.isEmpty() ? 0 : waitNs(hub, nowNs);
    }

    private long waitNs(FeedHub source, long nowNs) {
        int writes = writesInRound + round.size() / VISITS_LIKE_A_WRITE;
        long gapNs = Math.min(MAX_GAP_NS, Math.min(writes * GAP_NS_A_WRITE, (long)
                (Math.sqrt((double) writes) * GAP_NS_BY_ROOT_OF_WRITES)));
        if (nowNs < roundBeganNs + gapNs) {
            return roundBeganNs + gapNs - nowNs;
        }
        awaitsNews = true;
        if (source.version() != seenVersion) {
            awaitsNews = false;
            return 0;
        }
        return someoneWaits ? Math.max(0, roundBeganNs + Streams.POLL_NS - nowNs) : Long.MAX_VALUE;
    }

    private void goOnWithRound() {
        long wordLimit = visit.words + WORDS_A_TURN;
        for (int writeLimit = writesInRound + WRITES_A_TURN;
                leftInRound > 0 && writesInRound < writeLimit && visit.words < wordLimit;
                leftInRound--) {
            Readers readers = round.remove();
            long messages = visit.messages;
            if (readers.isBehind || serve(readers)) {
                round.add(readers);
            } else {
                readers.isInRound = false;
            }
            writesInRound += visit.messages > messages ? 1 : 0;
        }
    }

    private void serveThoseBehind() {
        long wordLimit = visit.words + WORDS_A_TURN;
        for (int left = Math.min(behind.size(), WRITES_A_TURN); left > 0 && visit.words < wordLimit; left--) {
            Readers readers = behind.remove();
            readers.isBehind = false;
            serve(readers);
        }
    }

    /** Returns whether it still reads any log. */
    private boolean serve(Readers readers) {
        boolean reads = false;
        visit.backlog = Visit.UNKNOWN;
        for (LogReader reader : readers.byShard) {
            LogReader.Progress progress = reader == null ? LogReader.Progress.ENDED : reader.visit(visit);
            reads |= progress != LogReader.Progress.ENDED;
            someoneWaits |= progress == LogReader.Progress.WAITING;
            if (progress == LogReader.Progress.BEHIND) {
                queue(readers);
            }
        }
        return reads;
    }

    private void queue(Readers readers) {
        if (!readers.isBehind) {
            readers.isBehind = true;
            behind.add(readers);
        }
    }
}
