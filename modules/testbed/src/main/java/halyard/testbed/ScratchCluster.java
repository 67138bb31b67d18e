package halyard.testbed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A cluster for one run, in a new folder. Closing it, or Ctrl-C, stops its nodes and deletes the folder. */
public final class ScratchCluster implements AutoCloseable {
    private final Path path;
    private final LocalCluster cluster;
    private final Thread onExit = new Thread(this::cleanUp, "clean-up");
    private volatile boolean kept;

    public ScratchCluster(Path parent, String prefix, ClusterPlan plan) {
        try {
            path = Files.createTempDirectory(Files.createDirectories(parent), prefix + "-");
        } catch (IOException e) {
            throw new UncheckedIOException("can't make a folder for the cluster", e);
        }
        Runtime.getRuntime().addShutdownHook(onExit);
        try {
            cluster = LocalCluster.tiedToThisProcess(ClusterFolder.openOrCreate(path, plan.onFreePorts()));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public Path path() {
        return path;
    }

    /** Leaves the folder in place, so that a failure can be studied. */
    public void keepFolder() {
        kept = true;
    }

    @Override
    public void close() {
        cleanUp();
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException exiting) {
            // The hook is already running, and finds nothing left to do.
        }
    }

    private synchronized void cleanUp() {
        if (!Files.exists(path)) {
            return;
        }
        ClusterPaths paths = new ClusterPaths(path);
        NodeProcesses processes = new NodeProcesses(paths);
        paths.locked(() -> {
            processes.kill(processes.recordedNames());
            if (!kept) {
                Folders.delete(path);
            }
        });
    }
}
