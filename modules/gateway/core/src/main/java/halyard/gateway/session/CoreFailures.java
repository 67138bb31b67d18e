package halyard.gateway.session;

import halyard.gateway.orders.OrderListener;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Tells a failure of the core from one of an adapter. */
final class CoreFailures {
    private static final Pattern CORE_CLASS = Pattern.compile(
            "halyard\\.gateway\\.(base|uplink|directory|queries|reports|orders|feed|trades|session)\\..*");

    private CoreFailures() {}

    /** Whether the failure cut code of the core short, and so may have left it half changed. */
    static boolean passedThroughCore(Throwable failure) {
        StackTraceElement[] frames = failure.getStackTrace();
        for (StackTraceElement frame : frames) {
            if (frame.getClassName().equals(GuardedClient.class.getName())) {
                return false; // It catches, so the core's frames below it go on.
            }
            // A default method of a listener runs as part of its adapter.
            if (CORE_CLASS.matcher(frame.getClassName()).matches()
                    && !frame.getClassName().equals(OrderListener.class.getName())) {
                return true;
            }
        }
        return frames.length == 0; // Compiled code leaves out the trace of an exception that it throws often.
    }

    static boolean passedThrough(Throwable failure, Class<?> part) {
        return Arrays.stream(failure.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(part.getName()));
    }
}
