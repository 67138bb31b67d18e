package halyard.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Linux's name for this run of the machine. */
final class BootId {
    private static final Path FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private BootId() {}

    static String read() throws IOException {
        return Files.readString(FILE).strip();
    }
}
