package halyard.gateway.binary;

import java.util.ArrayDeque;

/**
 * Connections that have lost their session, and wait a moment to be told why. If the logon that took it was a dead
 * program's, that connection's end is right behind it.
 */
final class Superseded {
    /** A client that hears nothing for long takes its gateway for lost, and would never learn of its rival. */
    private static final long WAIT_NS = 3_000_000;

    private record Waiting(Runnable verdict, long dueNs) {}

    private final ArrayDeque<Runnable> added = new ArrayDeque<>();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    void add(Runnable verdict) {
        added.add(verdict);
    }

    /** A wait starts here, so the sockets are read again before it ends, however slow the turn. */
    long work(long nowNs) {
        while (!waiting.isEmpty() && waiting.getFirst().dueNs <= nowNs) {
            waiting.remove().verdict.run();
        }
        while (!added.isEmpty()) {
            waiting.add(new Waiting(added.remove(), nowNs + WAIT_NS));
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().dueNs;
    }
}
