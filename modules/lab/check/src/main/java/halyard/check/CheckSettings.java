package halyard.check;

import java.time.Duration;
import java.util.Set;

/**
 * How to check.
 *
 * @param answerLimit how long a caller may wait after submitting, and an attempt while its connection lasts
 * @param wholeHistory whether the record holds every attempt that the venue ever got, so that nothing in it can be put
 *     down to another client
 * @param threads with 1, the caller's thread does all the work
 * @param memoryBytes how much sorted evidence to keep on the heap; the rest goes to a temporary file beside the record
 */
public record CheckSettings(
        Duration answerLimit,
        boolean wholeHistory,
        MarketUse marketUse,
        Set<Allowance> allowances,
        int threads,
        long memoryBytes) {
    /** As promised. The links and a busy client get nothing on top. */
    public static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);
    /** For a small record of all that a simulated venue was sent. */
    public static final CheckSettings SIMULATION =
            new CheckSettings(ANSWER_LIMIT, true, MarketUse.AS_RECORDED, Set.of(), 1, Long.MAX_VALUE);

    private static final long HEAP_PER_THREAD = 128L << 20;
    /** More add memory and no speed, since the busiest instrument is one thread's work. */
    private static final int MAX_THREADS = 12;

    private static final long MAX_MEMORY_BYTES = 256L << 20;

    public CheckSettings {
        if (answerLimit.isNegative() || answerLimit.isZero() || threads < 1 || memoryBytes < 0) {
            throw new IllegalArgumentException("the answer limit and the number of threads must be above zero");
        }
    }

    /** For a real run, sized to this process's cores and heap. */
    public static CheckSettings standard() {
        Runtime runtime = Runtime.getRuntime();
        long threads =
                Math.min(Math.min(runtime.availableProcessors(), MAX_THREADS), runtime.maxMemory() / HEAP_PER_THREAD);
        return new CheckSettings(
                ANSWER_LIMIT,
                false,
                MarketUse.AS_RECORDED,
                Set.of(),
                (int) Math.max(1, threads),
                Math.min(MAX_MEMORY_BYTES, runtime.maxMemory() / 8));
    }

    public CheckSettings withAnswerLimit(Duration limit) {
        return new CheckSettings(limit, wholeHistory, marketUse, allowances, threads, memoryBytes);
    }

    public CheckSettings withWholeHistory(boolean whole) {
        return new CheckSettings(answerLimit, whole, marketUse, allowances, threads, memoryBytes);
    }

    public CheckSettings withMarketUse(MarketUse use) {
        return new CheckSettings(answerLimit, wholeHistory, use, allowances, threads, memoryBytes);
    }

    public CheckSettings allowing(Set<Allowance> allowed) {
        return new CheckSettings(answerLimit, wholeHistory, marketUse, Set.copyOf(allowed), threads, memoryBytes);
    }

    boolean allows(Allowance allowance) {
        return allowances.contains(allowance);
    }
}
