package halyard.admin;

import halyard.venue.VenueFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The eras that overrides have opened, as empty files beside the venue file. Disks that were emptied or restored have
 * forgotten them, and a repeated era would make cursors from a lost history look good.
 */
public final class UsedEras {
    private final Path folder;

    public UsedEras(VenueFolder venue) {
        folder = venue.root().resolve("eras");
    }

    int latest(int shard) {
        if (!Files.exists(folder)) {
            return 0;
        }
        String prefix = prefixOf(shard);
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches(prefix + "[0-9]{1,4}"))
                    .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
                    .max()
                    .orElse(0);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + folder, e);
        }
    }

    void note(int shard, int era) {
        VenueFolder.writeSecret(folder.resolve(prefixOf(shard) + era), "");
    }

    private static String prefixOf(int shard) {
        return "shard-" + shard + "-era-";
    }
}
