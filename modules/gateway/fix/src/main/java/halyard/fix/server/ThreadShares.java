package halyard.fix.server;

import halyard.fix.reports.SharedCaches;
import halyard.fix.session.FixThread;
import java.util.HashSet;
import java.util.Set;

/**
 * What one thread's sessions share.
 *
 * @param lateAskers those that have been logged out for asking for messages that were no longer kept
 */
public record ThreadShares(FixThread thread, SharedCaches caches, Set<SessionId> lateAskers) {
    record SessionId(int firm, int number, boolean dropCopy) {}

    public ThreadShares(FixThread thread, SharedCaches caches) {
        this(thread, caches, new HashSet<>());
    }
}
