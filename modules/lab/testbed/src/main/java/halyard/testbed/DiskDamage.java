package halyard.testbed;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** Harm done to a stopped engine's data folder. */
final class DiskDamage {
    private static final int BLOCK = 4096;

    private DiskDamage() {}

    /** Flips one bit in one file, and says which. */
    static String flipBit(Path folder, RandomGenerator random) {
        List<Path> files = Folders.walk(folder).stream()
                .filter(path -> Files.isRegularFile(path) && usedLength(path) > 0)
                .toList();
        Path victim = files.get(random.nextInt(files.size()));
        try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
            long offset = random.nextLong(usedLength(victim));
            file.seek(offset);
            int original = file.read();
            file.seek(offset);
            file.write(original ^ (1 << random.nextInt(Byte.SIZE)));
            return "byte " + offset + " of " + folder.relativize(victim);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Journal files are pre-written with zeros, where a flip would mostly test nothing. */
    private static long usedLength(Path path) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] block = new byte[BLOCK];
            for (long end = file.length(); end > 0; end -= BLOCK) {
                long start = Math.max(0, end - BLOCK);
                file.seek(start);
                file.readFully(block, 0, (int) (end - start));
                for (int length = (int) (end - start); length > 0; length--) {
                    if (block[length - 1] != 0) {
                        return start + length;
                    }
                }
            }
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
