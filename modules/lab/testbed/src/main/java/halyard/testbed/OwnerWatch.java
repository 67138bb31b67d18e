package halyard.testbed;

import halyard.admin.Wait;
import java.time.Duration;

/** Ends a scratch cluster's node when the command that owns it has gone without cleaning up. */
public final class OwnerWatch {
    private static final Duration POLL = Duration.ofSeconds(1);

    private OwnerWatch() {}

    public static void exitAfter(long ownerPid) {
        ProcessId owner = ProcessId.of(ownerPid);
        Thread watcher = new Thread(
                () -> {
                    while (owner.isRunning()) {
                        Wait.sleep(POLL);
                    }
                    Runtime.getRuntime().halt(1);
                },
                "owner-watch");
        watcher.setDaemon(true);
        watcher.start();
    }
}
