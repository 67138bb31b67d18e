package halyard.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the JDK's threads lack. */
final class Threads {
    private Threads() {}

    /** Linux lets a sleep run 50 microseconds late unless the thread asks otherwise. */
    static void removeTimerSlack() {
        try {
            Path threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
            Files.writeString(Path.of("/proc").resolve(threadId).resolve("timerslack_ns"), "1");
        } catch (IOException | UnsupportedOperationException notLinux) {
            // Deadlines are then merely less exact.
        }
    }

    /** Waits for a thread to end. An interrupt is kept for later. */
    static void join(Thread thread) {
        boolean interrupted = false;
        while (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
