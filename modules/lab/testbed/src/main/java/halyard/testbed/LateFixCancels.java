package halyard.testbed;

import halyard.orders.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** A FIX session in West sends a storm of cancels of an order that ended in North, each of which must be looked up. */
final class LateFixCancels implements Scenario.Script {
    private static final int CANCELS = 12_000;
    private static final int CANCELS_A_MILLISECOND = 20;
    private static final double ANSWER_LIMIT_MS = 2000;

    /** A slower storm would not pile lookups up. */
    private static final double SLOWEST_STORM_MS = 1700;

    private final Trial trial;

    LateFixCancels(Trial trial) {
        this.trial = trial;
    }

    @Override
    public double expectedSeconds() {
        return 20;
    }

    @Override
    public void play() {
        trial.start();
        try (var owner = new FixSocket(trial.cluster.folder(), Site.NORTH, 1)) {
            owner.send("D", "11=gone|1=17|55=I0001|54=1|38=1|40=2|44=1|59=3");
            owner.next("|39=4|");
            try (var late = new FixSocket(trial.cluster.folder(), Site.WEST, 2)) {
                judgeAStorm(late);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void judgeAStorm(FixSocket late) {
        long startNs = System.nanoTime();
        CompletableFuture<Long> sentNs = CompletableFuture.supplyAsync(() -> sendCancels(late));
        Set<String> refused = new HashSet<>();
        for (int i = 0; i < CANCELS; i++) {
            String answer = late.next("|11=c", "|379=c");
            if (answer.contains("|35=9|") && answer.contains("|39=4|")) {
                refused.add(answer.replaceAll(".*\\|11=(\\w+).*", "$1"));
            }
        }
        long answeredNs = System.nanoTime();
        trial.card.atMost("sending took, ms", (sentNs.join() - startNs) / 1e6, SLOWEST_STORM_MS);
        trial.card.requireNone("cancels not told the order's status", CANCELS - refused.size());
        trial.card.atMost("the last answer took, ms", (answeredNs - sentNs.join()) / 1e6, ANSWER_LIMIT_MS);
    }

    /** Returns when it sent the last. */
    private static long sendCancels(FixSocket late) {
        try {
            for (int i = 0; i < CANCELS; i++) {
                LockSupport.parkNanos(i % CANCELS_A_MILLISECOND == 0 ? 1_000_000 : 0);
                late.send("F", "11=c" + i + "|41=gone|1=17|55=I0001|54=1");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return System.nanoTime();
    }
}
