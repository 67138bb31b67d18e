package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes one replica's files while all three are down. It must start, mend itself from its peers, and give the same
 * answers. An input is a run of edits, each a file, a kind, two bytes of position and then bytes to write.
 */
class DataFolderFuzzTest {
    private static final int ORDERS = 300;
    private static final int EDIT_HEADER = 4;
    private static final int WRITE = 0;
    private static final int TRUNCATE = 1;
    private static final int DELETE = 2;
    private static final int KINDS = 3;
    private static final List<Map<String, byte[]>> FOLDERS = new ArrayList<>();
    private static final long FIRST_POSITION = writeFolders();

    static Stream<byte[]> seeds() {
        byte[][] oneEditInEachFile = new byte[16][];
        Arrays.setAll(oneEditInEachFile, file -> new byte[] {(byte) file, WRITE, -106, 0, 1, 2, 3, 4});
        return Stream.of(
                Frames.join(oneEditInEachFile),
                Frames.join(new byte[] {0, WRITE, 40, 0, 1, 2, 3}),
                Frames.join(new byte[] {1, WRITE, 0, 2, -1, -1}, new byte[] {2, TRUNCATE, 100, 0}),
                Frames.join(new byte[] {0, DELETE, 0, 0}, new byte[] {-1, DELETE, 0, 0}));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void journalAndState(byte[] input) {
        startWithEdits("journal/", input);
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void history(byte[] input) {
        startWithEdits("history/", input);
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void anyFile(byte[] input) {
        startWithEdits("", input);
    }

    private static void startWithEdits(String prefix, byte[] input) {
        Map<String, byte[]> edited = new TreeMap<>(FOLDERS.get(0));
        List<String> paths =
                edited.keySet().stream().filter(path -> path.startsWith(prefix)).toList();
        for (byte[] edit : Frames.split(input)) {
            if (edit.length >= EDIT_HEADER) {
                edited.computeIfPresent(
                        paths.get((edit[0] & 0xFF) % paths.size()), (path, bytes) -> apply(edit, bytes));
            }
        }

        var venue = new FuzzedVenue((site, disk) -> {
            (site == Site.NORTH ? edited : FOLDERS.get(site.ordinal())).forEach((path, bytes) -> {
                try (DiskFile file = open(disk, path)) {
                    file.write(0, ByteBuffer.wrap(bytes));
                }
            });
            open(disk, "journal/moved").close(); // Or all three would be taken for old copies.
        });

        for (int number = 1; number <= ORDERS; number += 23) {
            assertThat(venue.trader.trade(FuzzedVenue.resting(number))).isEqualTo(FIRST_POSITION + number - 1);
        }
    }

    private static byte @Nullable [] apply(byte[] edit, byte[] bytes) {
        int position = ((edit[2] & 0xFF) | (edit[3] & 0xFF) << 8) % (bytes.length + 1);
        int count = edit.length - EDIT_HEADER;
        return switch ((edit[1] & 0xFF) % KINDS) {
            case WRITE -> {
                byte[] changed = Arrays.copyOf(bytes, Math.max(bytes.length, position + count));
                System.arraycopy(edit, EDIT_HEADER, changed, position, count);
                yield changed;
            }
            case TRUNCATE -> Arrays.copyOf(bytes, position);
            default -> null;
        };
    }

    /** Returns the position of the first resting order. */
    private static long writeFolders() {
        var venue = new FuzzedVenue((site, disk) -> {});
        venue.rest(ORDERS);
        venue.world.runFor(2 * FuzzedVenue.SECOND);
        for (FakeDisk disk : venue.disks) {
            Map<String, byte[]> files = new TreeMap<>();
            for (String path : disk.paths()) {
                try (DiskFile file = open(disk, path)) {
                    var bytes = ByteBuffer.allocate((int) file.size());
                    file.read(0, bytes);
                    files.put(path, bytes.array());
                }
            }
            FOLDERS.add(files);
        }
        return venue.trader.trade(FuzzedVenue.resting(1));
    }

    private static DiskFile open(Disk disk, String path) {
        int slash = path.indexOf('/');
        return slash < 0
                ? disk.open(path)
                : disk.folder(path.substring(0, slash)).open(path.substring(slash + 1));
    }
}
