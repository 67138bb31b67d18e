package halyard.simulator;

import halyard.engine.matcher.MatcherParts;
import halyard.events.EventBlock;
import halyard.fakeruntime.FakeDisk;
import halyard.history.HistorySettings;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.assertj.core.util.introspection.FieldSupport;

/** Makes stored files wrong but intact, as bad memory would have. Doing it twice undoes it. */
final class Doctor {
    static final int FILE_HEADER = 128;
    static final String FIRST_SLICE = "ids-0+-.*-slice-0+-.*";

    private Doctor() {}

    /** Changes the digest of past events. */
    static void checkpoint(FakeDisk disk) {
        int chunkHeader = 8;
        int eventDigest = chunkHeader + 1 + 5 * Long.BYTES;
        change(disk, "checkpoint", bytes -> {
            bytes.putLong(eventDigest, ~bytes.getLong(eventDigest));
            bytes.putInt(Integer.BYTES, checksum(bytes, chunkHeader, bytes.getInt(0)));
        });
    }

    /** Gives a running replica's state a value that no entry set. Its events stay right. */
    static void memory(SimulatedReplica replica) {
        var parts =
                (MatcherParts) FieldSupport.extraction().fieldValue("matcherParts", Object.class, replica.replica());
        var value = new SessionValue(SessionKey.of(1, 999), SessionValue.Slot.FIX_MARK, 1, "wrong");
        parts.matcher().state().sessions.set(new SessionRecord.Stored(value, 1, 1, 1));
    }

    /** Changes the time of the history's last block, and returns where that is in its file. */
    static int lastBlock(FakeDisk disk) {
        int[] last = {FILE_HEADER};
        change(disk.folder("history"), lastEventsFile(disk), bytes -> {
            var view = new UnsafeBuffer(bytes);
            for (int block = FILE_HEADER; block < bytes.capacity(); block += EventBlock.length(view, block)) {
                last[0] = block;
            }
            changeTime(bytes, last[0]);
        });
        return last[0];
    }

    /** Changes the hashes in the first page of the index's first slice. */
    static void firstSlice(FakeDisk disk) {
        Disk history = disk.folder("history");
        String name = history.list().stream()
                .filter(each -> each.matches(FIRST_SLICE))
                .findFirst()
                .orElseThrow();
        int page = HistorySettings.tiny().pageBytes();
        change(history, name, bytes -> {
            int place = bytes.getInt(page) ^ checksum(bytes, page + Integer.BYTES, 2 * page);
            bytes.put(page + 8, (byte) ~bytes.get(page + 8));
            bytes.putInt(page, place ^ checksum(bytes, page + Integer.BYTES, 2 * page));
        });
    }

    /** Changes a stem's mark in the stored ranges, under a good checksum. A second call undoes it. */
    static void ranges(FakeDisk disk) {
        change(disk.folder("history"), "ranges", bytes -> {
            int from = FILE_HEADER + Integer.BYTES;
            int end = FILE_HEADER + bytes.getInt(from);
            int place = bytes.getInt(FILE_HEADER) ^ checksum(bytes, from, end);
            bytes.put(end - 1, (byte) ~bytes.get(end - 1));
            bytes.putInt(FILE_HEADER, place ^ checksum(bytes, from, end));
        });
    }

    /** Changes the time of the first block in the history's last file. */
    static void firstBlock(FakeDisk disk) {
        change(disk.folder("history"), lastEventsFile(disk), bytes -> changeTime(bytes, FILE_HEADER));
    }

    private static void changeTime(ByteBuffer bytes, int block) {
        int time = block + 16;
        bytes.put(time, (byte) ~bytes.get(time));
        int end = block + EventBlock.length(new UnsafeBuffer(bytes), block);
        bytes.putInt(block, checksum(bytes, block + Integer.BYTES, end));
    }

    static String lastEventsFile(FakeDisk disk) {
        List<String> names = disk.folder("history").list().stream()
                .filter(name -> name.startsWith("events-"))
                .toList();
        return names.get(names.size() - 1);
    }

    private static int checksum(ByteBuffer bytes, int from, int to) {
        var crc = new CRC32C();
        crc.update(bytes.slice(from, to - from));
        return (int) crc.getValue();
    }

    private static void change(Disk folder, String name, Consumer<ByteBuffer> change) {
        try (DiskFile file = folder.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.size()).order(ByteOrder.LITTLE_ENDIAN);
            file.read(0, bytes);
            change.accept(bytes);
            file.write(0, bytes.clear());
            file.sync();
        }
    }
}
