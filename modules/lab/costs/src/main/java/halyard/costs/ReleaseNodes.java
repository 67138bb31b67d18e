package halyard.costs;

import halyard.runtime.FolderTree;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/** The {@code rig/Nodes} of {@link Baseline#RELEASE}, whose nodes start in other ways than today's. It is kept as a source. */
final class ReleaseNodes {
    private ReleaseNodes() {}

    /** Returns the folder of its class, which lasts as long as this process. */
    static Path compile(List<Path> classPath) throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        if (compiler == null) {
            throw new IllegalArgumentException("comparing with the release needs a JDK");
        }
        Path folder = Files.createTempDirectory("halyard-costs");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> FolderTree.delete(folder)));
        Path source = folder.resolve("Nodes.java");
        try (InputStream text = ReleaseNodes.class.getResourceAsStream("release/Nodes.java")) {
            Files.copy(Objects.requireNonNull(text), source);
        }
        String path = classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        var said = new ByteArrayOutputStream();
        if (compiler.run(null, said, said, "-proc:none", "-cp", path, "-d", folder.toString(), source.toString())
                != 0) {
            throw new IllegalArgumentException(
                    "the baseline has no rig, and isn't 0.4.0: " + said.toString(StandardCharsets.UTF_8));
        }
        return folder;
    }
}
