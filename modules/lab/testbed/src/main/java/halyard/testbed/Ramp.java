package halyard.testbed;

import halyard.flow.Phase;
import halyard.load.Window;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Raises the rate step by step to find the highest at which a goal holds. */
final class Ramp {
    static final double MAX_REJECTED_PERCENT = 0.01;

    private static final int STEPS = 24;
    private static final double GROWTH = 1.13;
    private static final int LEAD_SECONDS = 2;
    /** One or two may be the machine's own stalls. */
    private static final int MISSES_IN_A_ROW = 3;

    private static final long ANSWERS_NS = 300_000_000;

    private final Trial trial;
    private final List<Phase> steps;
    private final int stepSeconds;
    private int highest;

    Ramp(Trial trial, int firstRate, int stepSeconds) {
        this.trial = trial;
        this.stepSeconds = stepSeconds;
        steps = IntStream.range(0, STEPS)
                .mapToObj(step -> Phase.of((int) (firstRate * Math.pow(GROWTH, step)), stepSeconds))
                .toList();
    }

    static int longestSeconds(int stepSeconds) {
        return LEAD_SECONDS + STEPS * stepSeconds;
    }

    /** Whether the venue acked a stretch of load at that rate, and rejected next to nothing. */
    static boolean carried(Window window, int rate) {
        return window.perSecond(window.acked()) >= 0.99 * rate && window.rejectedPercent() <= MAX_REJECTED_PERCENT;
    }

    /** Returns 0 if no step was carried and met the goal, which is asked once for each step, just after it. */
    int climb(Function<Phase[], Traffic> traffic, Predicate<Window> goal) {
        Phase[] phases = Stream.concat(Stream.of(Phase.of(steps.get(0).rate(), LEAD_SECONDS)), steps.stream())
                .toArray(Phase[]::new);
        trial.load(traffic.apply(phases), Overload::withoutRetries, load -> {
            trial.announce(load, "a ramp begins");
            int misses = 0;
            for (int step = 0; step < STEPS && misses < MISSES_IN_A_ROW; step++) {
                misses = judge(load, step, goal) ? 0 : misses + 1;
            }
            load.stop();
        });
        if (highest == steps.get(STEPS - 1).rate()) {
            trial.card.note("The ramp's last step held, so the limit is higher.");
        }
        return highest;
    }

    private boolean judge(CheckedLoad load, int step, Predicate<Window> goal) {
        long fromNs = (LEAD_SECONDS + (long) step * stepSeconds) * Trial.SECOND_NS;
        long toNs = fromNs + stepSeconds * Trial.SECOND_NS;
        load.awaitElapsedOrEnd(toNs + ANSWERS_NS);
        Window window = load.window(fromNs, toNs);
        int rate = steps.get(step).rate();
        boolean held = goal.test(window) && carried(window, rate);
        load.say(Text.format(
                "%,9d/s  p99 %.1f ms, the generator's lag %.1f ms, %.3f%% rejected: %s",
                rate,
                Scorecard.p99(window),
                window.sendLag().p99(),
                window.rejectedPercent(),
                held ? "held" : "not held"));
        highest = held ? rate : highest;
        return held;
    }
}
