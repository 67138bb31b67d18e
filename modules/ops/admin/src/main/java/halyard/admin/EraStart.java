package halyard.admin;

import halyard.orders.HistoryCut;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Waits for a shard to serve in an era that an override has begun. */
final class EraStart {
    /** For the stand-in to copy the books. Giving up sooner would invite a second run, which starts that copy again. */
    private static final Duration COPY_LIMIT = Duration.ofMinutes(10);
    /** A busy replica may miss a question or two. */
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(30);

    private static final Duration POLL = Duration.ofMillis(20);

    /** {@code cuts} is empty unless a primary has answered. */
    record Sight(boolean hasTwoReplicas, List<HistoryCut> cuts, long timeNs) {}

    private EraStart() {}

    /** Throws {@link ClusterException} if that takes too long. */
    static HistoryCut awaitCut(int era, Supplier<Sight> look) {
        Sight sight = look.get();
        long startNs = sight.timeNs;
        for (long wellNs = startNs; ; sight = look.get()) {
            for (HistoryCut cut : sight.cuts) {
                if (cut.era() >= era) {
                    return cut;
                }
            }
            wellNs = sight.hasTwoReplicas ? sight.timeNs : wellNs;
            if (sight.timeNs - wellNs > SILENCE_LIMIT.toNanos() || sight.timeNs - startNs > COPY_LIMIT.toNanos()) {
                throw new ClusterException("era " + era + " has begun, but "
                        + (sight.hasTwoReplicas
                                ? "it has no primary yet"
                                : "one of its two replicas no longer answers"));
            }
            Wait.sleep(POLL);
        }
    }
}
