package halyard.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps reports from the listeners until the program has its client, which they may need to act on them. The client's thread
 * waits meanwhile, so nothing is queued and the cursors stay exact.
 */
final class Handover {
    /** For a program that stores what {@code connect} returned, and then only listens. */
    private static final long STORING_MS = 500;

    private final CompletableFuture<Boolean> mayReturn = new CompletableFuture<>();
    private final CompletableFuture<Boolean> received = new CompletableFuture<>();

    /** Lets {@code connect} return. */
    void offer() {
        mayReturn.complete(true);
    }

    void awaitOffer(long limitNs) {
        mayReturn.completeOnTimeout(true, limitNs, TimeUnit.NANOSECONDS).join();
    }

    void onReturning() {
        received.completeOnTimeout(true, STORING_MS, TimeUnit.MILLISECONDS);
    }

    /** The program has shown that it has the client. */
    void onUsed() {
        received.complete(true);
    }

    void onFailed() {
        received.complete(false);
    }

    /** Then the cursors may cover reports that no listener heard. */
    boolean hasFailed() {
        return !received.getNow(true);
    }

    /** On the client's thread. Returns false if {@code connect} failed: the next client must hear this report. */
    boolean awaitProgram() {
        offer();
        return received.join();
    }
}
