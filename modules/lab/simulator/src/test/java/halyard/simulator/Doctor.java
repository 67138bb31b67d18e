package halyard.simulator;

import halyard.events.EventBlock;
import halyard.fakeruntime.FakeDisk;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Makes stored files wrong but intact, as bad memory would have. Doing it twice undoes it. */
final class Doctor {
    static final int FILE_HEADER = 128;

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

    /** The same for the first block in the last file. */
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
