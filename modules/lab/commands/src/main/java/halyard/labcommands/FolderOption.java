package halyard.labcommands;

import halyard.admin.LocalFolder;
import halyard.testbed.ClusterFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} of every command that works on a local cluster. Use it as a picocli mixin. */
final class FolderOption {
    @Option(names = "--dir", paramLabel = "D", description = "The cluster's folder. Default: ${DEFAULT-VALUE}")
    Path path = LocalFolder.defaultPath();

    ClusterFolder open() {
        return new ClusterFolder(path);
    }
}
