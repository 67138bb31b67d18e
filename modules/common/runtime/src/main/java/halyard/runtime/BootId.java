package halyard.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Linux's name for this run of the machine, for which its monotonic clock holds. */
final class BootId {
    private static final Path FILE = Path.of("/proc/sys/kernel/random/boot_id");

    /** See {@link Loop#clockId}. */
    static final long CLOCK_ID = clockId();

    private BootId() {}

    static String read() throws IOException {
        return Files.readString(FILE).strip();
    }

    /** Where the boot has no name, each process's clock counts as another. */
    private static long clockId() {
        UUID id;
        try {
            id = UUID.fromString(read());
        } catch (IOException | IllegalArgumentException e) {
            id = UUID.randomUUID();
        }
        return (id.getMostSignificantBits() ^ id.getLeastSignificantBits()) >>> 1 | 1;
    }
}
