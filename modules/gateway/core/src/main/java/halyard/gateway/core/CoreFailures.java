package halyard.gateway.core;

import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.GuardedClient;

/** Tells a failure of the core from one of an adapter. */
final class CoreFailures {
    /** The core is this package and all below it. */
    private static final String CORE_PACKAGES = CoreFailures.class.getPackageName() + ".";

    private CoreFailures() {}

    /** Whether the failure cut code of the core short, and so may have left it half changed. */
    static boolean passedThroughCore(Throwable failure) {
        StackTraceElement[] frames = failure.getStackTrace();
        for (StackTraceElement frame : frames) {
            if (frame.getClassName().equals(GuardedClient.class.getName())) {
                return false; // It catches, so the core's frames below it go on.
            }
            // A default method of Client runs as part of its adapter.
            if (frame.getClassName().startsWith(CORE_PACKAGES)
                    && !frame.getClassName().equals(Client.class.getName())) {
                return true;
            }
        }
        return frames.length == 0; // Compiled code leaves out the trace of an exception that it throws often.
    }
}
