package halyard.admin;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waiting, for commands that have nothing else to do. */
public final class Wait {
    private static final Duration POLL = Duration.ofMillis(20);

    private Wait() {}

    public static boolean until(Duration limit, BooleanSupplier condition) {
        return poll(limit, condition::getAsBoolean, met -> met);
    }

    /** The first reading that meets the goal, or else the last one. */
    public static <T> T poll(Duration limit, Supplier<T> reader, Predicate<T> goal) {
        long deadlineNs = System.nanoTime() + limit.toNanos();
        while (true) {
            T reading = reader.get();
            if (goal.test(reading) || System.nanoTime() > deadlineNs) {
                return reading;
            }
            sleep(POLL);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted");
        }
    }
}
