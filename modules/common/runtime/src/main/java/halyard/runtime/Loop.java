package halyard.runtime;

import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * All that one thread of a node may know of the world: time, the network and helper threads. Logic written against it
 * runs unchanged in the simulator.
 *
 * <p>A turn delivers what has arrived (frames, link changes, finished worker tasks), runs the {@link Duty}, and flushes
 * every link. Only {@link #wake} and {@link #nanoTime} may be called from another thread. An exception from any callback or task stops the
 * loop for good, because half-applied work must not go on.
 */
public interface Loop {
    /** Monotonic, never negative, and only comparable between loops of one machine, until it reboots. */
    long nanoTime();

    /** As of the latest read from a socket, or later. For what is done for each action, where the clock is too dear. */
    default long recentNanoTime() {
        return nanoTime();
    }

    /** Wall-clock microseconds since 1970. It may jump. */
    long wallMicros();

    /** A source for nonces and jitter: unpredictable in production, seeded in the simulator. */
    RandomGenerator random();

    /** Accepts the venue's members. The acceptor returns the handler for each new link, which is already open. */
    void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor);

    /** Like {@link #listen}, for callers who have no credentials of the venue and prove themselves in frames. */
    default void listenForClients(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        listen(address, maxFrameLength, acceptor);
    }

    /** Starts to connect. The handler later hears {@code onOpen}, or just {@code onClosed}, or perhaps nothing. */
    Link connect(Address address, int maxFrameLength, LinkHandler handler);

    /** The same, on a connection that no other link shares, so that what it carries holds no other up. */
    default Link connectAlone(Address address, int maxFrameLength, LinkHandler handler) {
        return connect(address, maxFrameLength, handler);
    }

    /** A new helper thread for work that blocks. */
    Worker worker(String name);

    /** Like {@link #worker}, for short tasks that an ack waits for. */
    default Worker promptWorker(String name) {
        return worker(name);
    }

    /** Like {@link #promptWorker}, for tasks that do little but wait for the disk. */
    default Worker syncWorker(String name) {
        return promptWorker(name);
    }

    /**
     * A helper thread for a loop that moves between threads. Any of those may call this. A runtime with real threads overrides it.
     *
     * @param onEnded hears, on any thread, that there are jobs to finish
     */
    default LooseWorker looseWorker(String name, boolean isPrompt, Runnable onEnded) {
        return new QueuedSequels(isPrompt ? promptWorker(name) : worker(name), onEnded);
    }

    /**
     * Starts a second loop, which shares this one's log and fate: if either stops, both do. The factory runs as that
     * loop, and this call waits for it. The two talk through {@link Mailbox}es.
     */
    Loop spawn(String name, Function<Loop, Duty> dutyFactory);

    /**
     * Notes for the node's metrics how long some bytes of actions or events took over a stage.
     *
     * @param atPrimary whether the replica concerned leads its shard
     */
    default void time(AckStage stage, boolean atPrimary, long tookNs, long bytes) {}

    /** Writes one line to the node's log. Not for the order path. */
    void log(String line);

    /** The same, for one of several that share the loop. */
    default void logAs(String source, String line) {
        log(line);
    }

    /**
     * Hears a failure whose damage the caller is about to undo. The real loop logs it. Any other throws it, so that it
     * fails the test that caused it.
     */
    default void survive(String remedy, RuntimeException failure) {
        throw failure;
    }

    /** Makes the loop take a turn soon. Safe from any thread, and cheap when a turn is already due. */
    void wake();
}
