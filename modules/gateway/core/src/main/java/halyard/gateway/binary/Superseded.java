package halyard.gateway.binary;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Connections that have lost their session, and wait a moment to be told why. If the logon that took it was a dead
 * program's, that connection's end is right behind it, or it stays silent.
 */
final class Superseded {
    private static final long WAIT_NS = 3_000_000;

    private record Waiting(BooleanSupplier verdict, long dueNs) {}

    private final ArrayDeque<BooleanSupplier> added = new ArrayDeque<>();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    /** It is asked again until it returns true. */
    void add(BooleanSupplier verdict) {
        added.add(verdict);
    }

    /** A wait starts here, so the sockets are read again before it ends, however slow the turn. */
    long work(long nowNs) {
        while (!waiting.isEmpty() && waiting.getFirst().dueNs <= nowNs) {
            BooleanSupplier verdict = waiting.remove().verdict;
            if (!verdict.getAsBoolean()) {
                added.add(verdict);
            }
        }
        while (!added.isEmpty()) {
            waiting.add(new Waiting(added.remove(), nowNs + WAIT_NS));
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().dueNs;
    }
}
