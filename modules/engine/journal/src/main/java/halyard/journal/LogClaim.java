package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.FileIdentity;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * An empty file beside the {@link CommitLog} that names a whole folder of a shard that has used it. A start on any other folder
 * {@linkplain KeptLogs keeps} the log, and adds the copy's number to the name. That copy vouches for the named folder until one has
 * recovered, since none confirms anything before. A former folder can pass for whole, so until then several may have a claim.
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

    /** Blocks. Whether this folder left the log as that copy has it, and none has recovered since. */
    boolean isKeptIn(int copy) {
        return names().contains(own + KEPT + copy);
    }

    /** Blocks. Comes before a start's first write to the log, which may have the last acked batches of another folder. */
    void onStart(boolean isWhole, IntSupplier keepLog) {
        List<String> names = names();
        // A log of 0.3.0 names nobody.
        List<String> claims = names.isEmpty() && !isWhole ? List.of(ofShard + "unknown") : names;
        for (String former : claims) {
            if (!former.contains(KEPT) && !(isWhole && former.equals(own))) {
                replace(List.of(former), former + KEPT + keepLog.getAsInt());
            }
        }
        if (isWhole && !names.contains(own)) {
            replace(List.of(), own);
        }
        isTaken = names().equals(List.of(own));
    }

    boolean isTaken() {
        return isTaken;
    }

    /** Blocks, but only once. Ends every other claim, which must come before a run confirms anything. */
    void take() {
        if (!isTaken) {
            replace(names(), own);
            isTaken = true;
        }
    }

    private void replace(List<String> others, String name) {
        logFolder.open(name).close();
        logFolder.syncFolder();
        others.stream().filter(other -> !other.equals(name)).forEach(logFolder::delete);
        logFolder.syncFolder();
    }

    private List<String> names() {
        return namesOn(logFolder).stream()
                .filter(name -> name.startsWith(ofShard))
                .toList();
    }
}
