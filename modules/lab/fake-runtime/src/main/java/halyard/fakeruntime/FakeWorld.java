package halyard.fakeruntime;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Loops, a network and disks in simulated time, all on the caller's thread. The same seed and the same calls give the
 * same run. Time passes only inside {@link #runFor} and {@link #runUntil}; between them a test may call anything, its
 * loops' links included.
 */
public final class FakeWorld {
    private static final int MAX_LOG_LINES = 10_000;

    final Timeline timeline = new Timeline();
    final SplittableRandom dice;
    /** Set while a dying loop's last task runs. */
    @Nullable
    Fuse dyingTask;

    private final long seed;
    private final RandomGenerator scenarioRandom;
    private final FakeNetwork network;
    private final ArrayDeque<LogLine> logs = new ArrayDeque<>();
    private Consumer<LogLine> logListener = line -> {};

    public FakeWorld(long seed) {
        this.seed = seed;
        dice = new SplittableRandom(seed);
        scenarioRandom = dice.split();
        network = new FakeNetwork(timeline, dice.split());
    }

    public long seed() {
        return seed;
    }

    /** Simulated time, from 0. No loop's clock agrees with it. */
    public long nowNs() {
        return timeline.nowNs();
    }

    /** For the test's own choices. */
    public RandomGenerator random() {
        return scenarioRandom;
    }

    public void runFor(long ns) {
        runUntil(() -> false, ns);
    }

    /** Runs until the condition holds, asking after every event. Returns false if {@code maxNs} pass first. */
    public boolean runUntil(BooleanSupplier condition, long maxNs) {
        long limitNs = nowNs() + Math.min(maxNs, Long.MAX_VALUE - nowNs());
        while (!condition.getAsBoolean()) {
            if (!timeline.step(limitNs)) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Runs the action when {@link #nowNs} reaches {@code ns}, or next if that has passed. */
    public void at(long ns, Runnable action) {
        timeline.newAlarm(action).ringBy(ns);
    }

    public void after(long delayNs, Runnable action) {
        at(nowNs() + delayNs, action);
    }

    /** A loop lives once: to restart a node, make a new one. See {@link FakeNetwork} for zones. */
    public FakeLoop newLoop(String name, int zone) {
        return new FakeLoop(this, name, Objects.checkIndex(zone, FakeNetwork.ZONES));
    }

    public FakeDisk newDisk() {
        return new FakeDisk(this);
    }

    public FakeNetwork network() {
        return network;
    }

    /** The last 10,000 lines that any loop logged, oldest first. */
    public List<LogLine> logs() {
        return List.copyOf(logs);
    }

    /** Hears each line as it is logged, as in {@code onLog(System.out::println)}. */
    public void onLog(Consumer<LogLine> listener) {
        logListener = listener;
    }

    void log(String loop, String text) {
        if (logs.size() == MAX_LOG_LINES) {
            logs.removeFirst();
        }
        logs.add(new LogLine(nowNs(), loop, text));
        logListener.accept(logs.getLast());
    }
}
