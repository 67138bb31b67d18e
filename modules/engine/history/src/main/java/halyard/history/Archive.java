package halyard.history;

import halyard.runtime.Disk;
import halyard.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Where a history's older files are. It may be slow, full or away, so only threads that can wait for it use it. */
public final class Archive {
    // It may be a link, and is two levels down so that listing the history's own files never follows that.
    private static final String OUTER = "archive";
    private static final String INNER = "files";
    /** Beside the link, for as long as the folder that it leads to has never been made. */
    private static final String UNMADE = INNER + ".unmade";

    private static final Duration PATIENCE = Duration.ofSeconds(1);

    public static final String PATH = OUTER + "/" + INNER + "/";

    private Archive() {}

    /** Blocks. */
    public static Disk of(Disk history) {
        return history.folder(OUTER).folder(INNER);
    }

    /**
     * Makes a folder the archive of a history that is not open, by a link that tools follow too. The folder is made only
     * along with the first link, so storage that is later unmounted is not mistaken for an empty archive. If the
     * storage is slow to answer, that is finished on the side, and the archive counts as away until then.
     *
     * @throws IllegalArgumentException if that would leave archived files behind
     */
    public static void place(Path history, Path folder) throws IOException {
        place(history, folder, Archive::runAside);
    }

    /** Blocks briefly. Storage that is away or slow to answer shows nothing. */
    public static boolean showsFiles(Path folder) {
        return CompletableFuture.supplyAsync(() -> folder.toFile().list(), Archive::runAside)
                .thenApply(names -> names != null && names.length > 0)
                .completeOnTimeout(false, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private static void runAside(Runnable task) {
        var thread = new Thread(task, "archive-folder");
        thread.setDaemon(true);
        thread.start();
    }

    /** {@code aside} runs what may hang. */
    static void place(Path history, Path folder, Executor aside) throws IOException {
        Path link = history.resolve(OUTER).resolve(INNER);
        Runnable make = () -> new FileDisk(folder).syncFolder();
        boolean linked = Files.isSymbolicLink(link);
        if (linked && Files.readSymbolicLink(link).equals(folder)) {
            if (Files.exists(link.resolveSibling(UNMADE))) {
                unmarkAfter(CompletableFuture.runAsync(make, aside), new FileDisk(history.resolve(OUTER)));
            }
            return;
        }
        requireAllFiles(history, link, folder);
        boolean leavesFiles = holdsFiles(link) && !(linked && holdsFiles(folder));
        if (leavesFiles || (linked && !Files.isDirectory(folder))) {
            throw new IllegalArgumentException("the archive is in " + (linked ? Files.readSymbolicLink(link) : link)
                    + "; move its files to " + folder + ", or set 'archive' back in the venue file");
        }
        CompletableFuture<Void> made = CompletableFuture.runAsync(make, aside);
        awaitBriefly(made);
        var outer = new FileDisk(history.resolve(OUTER));
        outer.open(UNMADE).close();
        outer.syncFolder();
        if (Files.isDirectory(link, LinkOption.NOFOLLOW_LINKS)) {
            Files.delete(link);
        }
        Path draft = link.resolveSibling(INNER + ".part");
        Files.deleteIfExists(draft);
        Files.move(Files.createSymbolicLink(draft, folder), link, StandardCopyOption.ATOMIC_MOVE);
        outer.syncFolder();
        unmarkAfter(made, outer);
    }

    /** Storage that refuses the folder at once is set up wrongly, which should stop a first start. */
    private static void awaitBriefly(CompletableFuture<Void> made) {
        try {
            made.copy()
                    .completeOnTimeout(null, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // After a failure the mark stays, and the next start tries again.
    private static void unmarkAfter(CompletableFuture<Void> made, Disk outer) {
        made.thenRun(() -> {
            outer.delete(UNMADE);
            outer.syncFolder();
        });
    }

    /** It goes by the history's own stubs, because the old place may be away. */
    private static void requireAllFiles(Path history, Path link, Path folder) throws IOException {
        List<Stub> archived = Segments.stubsIn(new FileDisk(history));
        List<String> lacking = new ArrayList<>();
        for (Stub stub : archived) {
            Path old = link.resolve(stub.nameInArchive());
            Path moved = folder.resolve(stub.nameInArchive());
            if (!Files.isRegularFile(moved) || (Files.exists(old) && Files.size(moved) < Files.size(old))) {
                lacking.add(stub.nameInArchive());
            }
        }
        if (!lacking.isEmpty()) {
            throw new IllegalArgumentException(folder + " lacks " + lacking.size() + " of the " + archived.size()
                    + " archived files, such as " + lacking.get(0) + "; move them there from "
                    + (Files.isSymbolicLink(link) ? Files.readSymbolicLink(link) : link)
                    + ", or set 'archive' back in the venue file. If they are lost and another site has them, make "
                    + link + " a link to the new folder");
        }
    }

    private static boolean holdsFiles(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.findAny().isPresent();
        }
    }
}
