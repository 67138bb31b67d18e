package halyard.fix.resume;

import java.util.ArrayDeque;

/**
 * A connection's latest reports on one shard, which no mark may cover yet. An engine confirms a report before its application has looked
 * at it, and a reject that follows can be lost with the connection. Only a later receipt, or the client's Logout, shows that none was sent.
 */
final class RevocableReports {
    /** A report stays revocable for this long after its receipt, unless {@link #MAX_REPORTS} have followed it. */
    static final long PERIOD_NS = 5_000_000_000L;

    /** It bounds what a busy session's next logon replays. */
    static final int MAX_REPORTS = 1024;

    private static final int MAX_GROUP = 128;
    private static final long UNCONFIRMED = Long.MAX_VALUE;

    /** Reports that become final together. */
    private static final class Group {
        final long firstPosition;
        long lastPosition;
        int size;
        long confirmedNs = UNCONFIRMED;

        Group(long firstPosition) {
            this.firstPosition = firstPosition;
        }
    }

    private final ArrayDeque<Group> groups = new ArrayDeque<>(2);
    private int count;
    private long askedUpTo;
    private boolean hasEnded;

    void add(long position) {
        if (hasEnded) {
            return;
        }
        Group last = groups.peekLast();
        if (last == null || last.size == MAX_GROUP || last.lastPosition <= askedUpTo) {
            last = new Group(position);
            groups.add(last);
        }
        last.lastPosition = position;
        last.size++;
        count++;
    }

    /** The position of the first that is revocable. */
    long first() {
        return groups.isEmpty() ? Long.MAX_VALUE : groups.element().firstPosition;
    }

    /** A receipt is being asked for. Whatever the client sends before it reads the question arrives before the answer. */
    void onQuestion(long upTo, long nowNs) {
        askedUpTo = upTo;
        while (!groups.isEmpty() && (hasLasted(PERIOD_NS, nowNs) || count - groups.element().size >= MAX_REPORTS)) {
            count -= groups.remove().size;
        }
    }

    void onReceipt(long upTo, long nowNs) {
        for (Group group : groups) {
            if (group.lastPosition <= upTo) {
                group.confirmedNs = Math.min(group.confirmedNs, nowNs);
            }
        }
    }

    /** Whether they are worth a receipt of their own. A session that trades gives one sooner anyway. */
    boolean isOverdue(long nowNs) {
        return !groups.isEmpty() && hasLasted(2 * PERIOD_NS, nowNs);
    }

    /** From now on a receipt is the last word. */
    void end() {
        hasEnded = true;
        groups.clear();
        count = 0;
    }

    private boolean hasLasted(long periodNs, long nowNs) {
        return groups.element().confirmedNs <= nowNs - periodNs;
    }
}
