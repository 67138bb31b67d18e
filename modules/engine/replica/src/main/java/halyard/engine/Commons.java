package halyard.engine;

import halyard.journal.CommitLog;
import halyard.replication.BacklogMemory;
import halyard.runtime.Disk;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the replicas of one engine share.
 *
 * @param ordersOnDisk the sum of their open orders
 */
public record Commons(CommitLog log, AtomicLong ordersOnDisk, BacklogMemory backlogs) {
    /** Blocks. For an engine that no memory budget binds. */
    public static Commons open(Disk logFolder, ReplicaSettings settings, int shards) {
        return open(logFolder, settings, shards, Long.MAX_VALUE);
    }

    static Commons open(Disk logFolder, ReplicaSettings settings, int shards, long backlogBytes) {
        return new Commons(
                new CommitLog(logFolder, settings.journal(), shards),
                new AtomicLong(),
                new BacklogMemory(Math.min(backlogBytes, MemoryBudget.mostForBacklogs(settings.journal())), shards));
    }
}
