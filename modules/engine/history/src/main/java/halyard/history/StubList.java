package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A file that takes the place of many stubs, so that a start need not open each. Every record has its own checksum, so
 * damage costs no more than it would in a stub.
 */
record StubList(int number, List<Stub> stubs) {
    private static final String PREFIX = "archived-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[1-9][0-9]{0,8}");
    private static final String UNFINISHED = "archived" + RunWriter.UNFINISHED;

    // A record is its checksum, and a stub's checksum, start and end.
    private static final int RECORD_BYTES = 24;
    private static final int STUB_OFFSET = 4;
    private static final int START_OFFSET = 8;
    private static final int END_OFFSET = 16;

    static List<Integer> numbersIn(Disk disk) {
        return disk.list().stream()
                .filter(NAME.asMatchPredicate())
                .map(name -> Integer.valueOf(name.substring(PREFIX.length())))
                .toList();
    }

    /** Leaves out damaged records. */
    static StubList read(Disk disk, int number) {
        List<Stub> stubs = new ArrayList<>();
        try (DiskFile file = disk.open(PREFIX + number)) {
            IoBuffer records = allocate((int) Math.max(0, file.size() - FileHeader.LENGTH) / RECORD_BYTES);
            file.read(FileHeader.LENGTH, records.range(0, records.capacity()));
            for (int at = 0; at < records.capacity(); at += RECORD_BYTES) {
                if (records.view.getInt(at) == checksum(records, at)) {
                    stubs.add(new Stub(
                            records.view.getLong(at + START_OFFSET),
                            records.view.getLong(at + END_OFFSET),
                            records.view.getInt(at + STUB_OFFSET)));
                }
            }
        }
        return new StubList(number, stubs);
    }

    /** The names of those with any damage. */
    static List<String> damagedIn(Disk disk) {
        return numbersIn(disk).stream()
                .filter(number -> isDamaged(disk, number))
                .map(number -> PREFIX + number)
                .toList();
    }

    static boolean isDamaged(Disk disk, int number) {
        try (DiskFile file = disk.open(PREFIX + number)) {
            long intactBytes =
                    FileHeader.LENGTH + (long) read(disk, number).stubs.size() * RECORD_BYTES;
            return FileHeader.read(file, PREFIX + number) == null || intactBytes != file.size();
        }
    }

    /** Blocks until it is durable. */
    void save(Folder folder) {
        IoBuffer records = allocate(stubs.size());
        int at = 0;
        for (Stub stub : stubs) {
            records.view.putInt(at + STUB_OFFSET, stub.checksum());
            records.view.putLong(at + START_OFFSET, stub.start());
            records.view.putLong(at + END_OFFSET, stub.end());
            records.view.putInt(at, checksum(records, at));
            at += RECORD_BYTES;
        }
        try (DiskFile file = folder.disk.open(UNFINISHED)) {
            file.truncate(0);
            folder.writeHeader(file);
            file.write(FileHeader.LENGTH, records.range(0, at));
            file.sync();
        }
        folder.disk.rename(UNFINISHED, PREFIX + number);
        folder.disk.syncFolder();
    }

    private static IoBuffer allocate(int records) {
        return new IoBuffer(ByteBuffer.allocate(records * RECORD_BYTES), records * RECORD_BYTES);
    }

    private static int checksum(IoBuffer records, int at) {
        return records.checksum(at + STUB_OFFSET, RECORD_BYTES - STUB_OFFSET);
    }
}
