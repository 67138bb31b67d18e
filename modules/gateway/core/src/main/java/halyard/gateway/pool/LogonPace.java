package halyard.gateway.pool;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Keeps a client that logs on in a loop from costing the workers and the engines anything. Each session and each firm has
 * a rate, and a burst that a whole site's return stays within. Past them a logon waits, and then is refused.
 */
final class LogonPace {
    static final int SESSION_BURST = 64;
    static final int SESSION_PER_SECOND = 50;
    static final int FIRM_BURST = 16_384;
    static final int FIRM_PER_SECOND = 1000;

    /** Requests may lie behind the logon, and are owed an answer within 2 s. */
    static final long MAX_WAIT_NS = 250_000_000;

    private static final long SECOND_NS = 1_000_000_000;

    private static final class Rate {
        private final long gapNs;
        private final long burstNs;
        /** When each key's burst would be whole again. */
        private final Map<Object, Long> wholeNs = new HashMap<>();

        Rate(int perSecond, int burst) {
            gapNs = SECOND_NS / perSecond;
            burstNs = (burst - 1) * gapNs;
        }

        long waitNs(Object key, long nowNs) {
            return Math.max(0, wholeNs.getOrDefault(key, nowNs) - nowNs - burstNs);
        }

        void take(Object key, long nowNs) {
            wholeNs.put(key, Math.max(nowNs, wholeNs.getOrDefault(key, nowNs)) + gapNs);
        }

        void forgetWhole(long nowNs) {
            wholeNs.values().removeIf(atNs -> atNs <= nowNs);
        }
    }

    private record SessionName(int firm, Object session) {}

    private record Waiting(long dueNs, long serial, Runnable logon) {}

    private final Rate sessions = new Rate(SESSION_PER_SECOND, SESSION_BURST);
    private final Rate firms = new Rate(FIRM_PER_SECOND, FIRM_BURST);
    private final PriorityQueue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::dueNs).thenComparingLong(Waiting::serial));
    private long lastSerial;
    private long nextSweepNs;

    /** {@code session} is its number or name. */
    boolean admits(int firm, Object session, long nowNs) {
        return waitNs(firm, session, nowNs) <= MAX_WAIT_NS;
    }

    /** The logon runs in {@link #work}, once it is due. */
    void add(int firm, Object session, long nowNs, Runnable logon) {
        waiting.add(new Waiting(nowNs + waitNs(firm, session, nowNs), ++lastSerial, logon));
        sessions.take(new SessionName(firm, session), nowNs);
        firms.take(firm, nowNs);
    }

    /** Returns when it is next due. */
    long work(long nowNs) {
        while (!waiting.isEmpty() && waiting.element().dueNs <= nowNs) {
            waiting.remove().logon.run();
        }
        if (nowNs >= nextSweepNs) {
            nextSweepNs = nowNs + SECOND_NS;
            sessions.forgetWhole(nowNs);
            firms.forgetWhole(nowNs);
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().dueNs;
    }

    private long waitNs(int firm, Object session, long nowNs) {
        return Math.max(firms.waitNs(firm, nowNs), sessions.waitNs(new SessionName(firm, session), nowNs));
    }
}
