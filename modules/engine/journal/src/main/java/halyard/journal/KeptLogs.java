package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Copies of a {@link CommitLog} from starts that missed a journal's folder. The log may have had that journal's last acked
 * batches, and the folder may come back after they have been overwritten.
 */
final class KeptLogs {
    private static final String PREFIX = CommitLog.NAME + ".kept-";
    private static final String DRAFT = CommitLog.NAME + ".keeping";
    private static final int COPY_BYTES = 1 << 16;

    private KeptLogs() {}

    static List<String> namesOn(Disk disk) {
        return disk.list().stream().filter(name -> name.startsWith(PREFIX)).toList();
    }

    /** Blocks. */
    static void add(Disk disk) {
        ByteBuffer bytes = ByteBuffer.allocate(COPY_BYTES);
        disk.delete(DRAFT);
        try (DiskFile log = disk.open(CommitLog.NAME);
                DiskFile copy = disk.open(DRAFT)) {
            for (long at = 0; at < log.size(); at += COPY_BYTES) {
                log.read(at, bytes.clear());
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
    }

    /** Blocks. What the present log has under a tag, or a kept one if that has more. */
    static LoggedBatches.Tagged fullest(Disk disk, LoggedBatches present, long tag) {
        LoggedBatches.Tagged fullest = present.under(tag);
        for (String name : namesOn(disk)) {
            try (DiskFile file = disk.open(name)) {
                fullest = fullest.orFuller(LoggedBatches.read(disk, file).under(tag));
            }
        }
        return fullest;
    }
}
