package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.FileIdentity;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * An empty file beside the {@link CommitLog} that names the last whole folder of a shard to use it. A start on any other folder
 * {@linkplain KeptLogs keeps} the log, and adds the copy's number to the name. That copy vouches for the named folder until one is
 * whole again, since an incomplete one confirms nothing.
 */
final class LogClaim {
    private static final String PREFIX = CommitLog.NAME + ".shard-";
    private static final String KEPT = "-kept-";

    private final Disk logFolder;
    private final String ofShard;
    private final String own;
    private boolean isTaken;

    /** For the folder that has this {@link Stamp}. */
    LogClaim(Disk logFolder, int shard, FileIdentity stamp) {
        this.logFolder = logFolder;
        ofShard = PREFIX + shard + "-";
        own = ofShard + Long.toHexString(stamp.birthNs() != 0 ? stamp.birthNs() : stamp.inode());
    }

    static List<String> namesOn(Disk logFolder) {
        return logFolder.list().stream().filter(name -> name.startsWith(PREFIX)).toList();
    }

    /** Blocks. Whether this folder left the log as that copy has it, and no whole one has run since. */
    boolean isKeptIn(int copy) {
        return names().equals(List.of(own + KEPT + copy));
    }

    /** Blocks. Comes before a start's first write to the log, which may have the last acked batches of another folder. */
    void onStart(boolean isWhole, IntSupplier keepLog) {
        List<String> names = names();
        isTaken = isWhole && names.equals(List.of(own));
        // A log of 0.3.0 names nobody.
        List<String> claims = names.isEmpty() && !isWhole ? List.of(ofShard + "unknown") : names;
        claims.stream()
                .filter(name -> !name.contains(KEPT) && !(isWhole && name.equals(own)))
                .findFirst()
                .ifPresent(former -> replaceAllWith(former + KEPT + keepLog.getAsInt()));
    }

    /** Blocks, but only once. Comes before a run writes a state that calls its folder whole. */
    void take() {
        if (!isTaken) {
            replaceAllWith(own);
            isTaken = true;
        }
    }

    private void replaceAllWith(String name) {
        logFolder.open(name).close();
        logFolder.syncFolder();
        names().stream().filter(other -> !other.equals(name)).forEach(logFolder::delete);
        logFolder.syncFolder();
    }

    private List<String> names() {
        return namesOn(logFolder).stream()
                .filter(name -> name.startsWith(ofShard))
                .toList();
    }
}
