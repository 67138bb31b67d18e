package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Copies of a {@link CommitLog} from starts without the folder that had its {@link LogClaim}. The log may have had that journal's last acked
 * batches, and the folder may come back after they have been overwritten.
 */
final class KeptLogs {
    /** In place of a copy's number. */
    static final int NONE = 0;

    private static final String PREFIX = CommitLog.NAME + ".kept-";
    private static final String DRAFT = CommitLog.NAME + ".keeping";
    private static final int COPY_BYTES = 1 << 16;

    private KeptLogs() {}

    static List<String> namesOn(Disk disk) {
        return disk.list().stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{1,9}"))
                .toList();
    }

    /** Blocks. Copies the log as far as it reached when it was found, and returns the copy's number. */
    static int add(Disk disk, long foundSize) {
        ByteBuffer bytes = ByteBuffer.allocate(COPY_BYTES);
        disk.delete(DRAFT);
        try (DiskFile log = disk.open(CommitLog.NAME);
                DiskFile copy = disk.open(DRAFT)) {
            for (long at = 0; at < foundSize; at += COPY_BYTES) {
                log.read(at, bytes.clear().limit((int) Math.min(COPY_BYTES, foundSize - at)));
                copy.write(at, bytes.flip());
            }
            copy.sync();
        }
        List<String> taken = namesOn(disk);
        int number = 1;
        while (taken.contains(PREFIX + number)) {
            number++;
        }
        disk.rename(DRAFT, PREFIX + number);
        disk.syncFolder();
        return number;
    }

    /** Blocks. What the present log has under a tag, or a kept one if that has more. */
    static LoggedBatches.Tagged fullest(Disk disk, LoggedBatches present, long tag, LogClaim claim) {
        LoggedBatches.Tagged fullest = present.under(tag);
        for (String name : namesOn(disk)) {
            try (DiskFile file = disk.open(name)) {
                boolean vouches = file.size() >= present.size()
                        && claim.isKeptIn(Integer.parseInt(name.substring(PREFIX.length())));
                fullest = fullest.orFuller(LoggedBatches.read(disk, file).under(tag), vouches);
            }
        }
        return fullest;
    }
}
