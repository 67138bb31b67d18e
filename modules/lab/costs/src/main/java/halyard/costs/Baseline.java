package halyard.costs;

import halyard.runtime.FolderTree;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Finds the build to compare with, and builds it if need be. */
public final class Baseline {
    /** 0.4.0, which the budgets are ratios to. */
    public static final String RELEASE = "e31717f2";

    private Baseline() {}

    /** The name is a checkout's folder, or a commit in the history of the checkout at {@code root}. */
    public static Build find(String name, Path root, Consumer<String> narrator) throws IOException {
        Path checkout =
                Files.isDirectory(Path.of(name)) ? Path.of(name).toAbsolutePath() : export(name, root, narrator);
        Path launcher = checkout.resolve("halyard");
        if (!Files.isRegularFile(launcher) || !Files.isDirectory(checkout.resolve("modules"))) {
            throw new IllegalArgumentException(checkout + " is not a checkout of Halyard");
        }
        run(checkout, "building " + checkout + " failed", launcher.toString(), "help");
        return Build.ofJars(
                name, checkout.resolve("target/launcher/current/lib").toRealPath());
    }

    private static Path export(String name, Path root, Consumer<String> narrator) throws IOException {
        String unknown = name + " is neither a folder nor a commit of " + root + "; give --baseline a checkout of it";
        String commit =
                run(root, unknown, "git", "rev-parse", "--verify", "-q", "--end-of-options", name + "^{commit}");
        Path checkout = root.resolve("target/baselines").resolve(commit);
        if (!Files.isDirectory(checkout)) {
            narrator.accept("Building " + name + " in " + checkout + ", which takes a minute or so.");
            Path draft = Files.createTempDirectory(Files.createDirectories(checkout.getParent()), "draft");
            try {
                Path archive = draft.resolve("sources.tar");
                Path sources = Files.createDirectory(draft.resolve("sources"));
                run(root, "exporting " + name + " failed", "git", "archive", "-o", archive.toString(), commit);
                run(sources, "unpacking " + name + " failed", "tar", "-xf", archive.toString());
                Files.move(sources, checkout);
            } finally {
                FolderTree.delete(draft);
            }
        }
        return checkout;
    }

    private static String run(Path folder, String problem, String... command) {
        var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
        builder.environment().remove("HALYARD_JAVA_OPTS");
        try {
            Process process = builder.start();
            String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalArgumentException(said.isEmpty() ? problem : problem + " (" + said + ")");
            }
            return said;
        } catch (IOException e) {
            throw new IllegalArgumentException(problem, e);
        }
    }
}
