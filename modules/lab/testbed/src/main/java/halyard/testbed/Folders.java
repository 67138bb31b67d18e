package halyard.testbed;

import halyard.runtime.FolderTree;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders of files. */
final class Folders {
    private Folders() {}

    /** The folder and all inside it, parents first. */
    static List<Path> walk(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The bytes in the files below a path. Files may come and go meanwhile. */
    static long size(Path path) {
        File[] entries = path.toFile().listFiles();
        return entries == null
                ? path.toFile().length()
                : Stream.of(entries).mapToLong(entry -> size(entry.toPath())).sum();
    }

    static void delete(Path folder) {
        FolderTree.delete(folder);
    }

    static void copy(Path from, Path to) {
        try {
            for (Path path : walk(from)) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void replace(Path folder, Path replacement) {
        delete(folder);
        try {
            Files.move(replacement, folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
