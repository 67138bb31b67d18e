package halyard.testbed;

import halyard.load.LoadSettings;
import halyard.runtime.FileDisk;
import halyard.runtime.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A cluster for one run, in a new folder. Closing it, or Ctrl-C, stops its nodes and deletes the folder. */
public final class ScratchCluster implements AutoCloseable {
    /** Every record's name starts so. */
    private static final String RECORD = "record";

    private final Path path;
    private final LocalCluster cluster;
    private final Thread onExit = new Thread(this::cleanUp, "clean-up");
    private Kept kept = Kept.NOTHING;

    /** What stays in the folder at the end. */
    public enum Kept {
        NOTHING,
        /** The nodes' logs and the clients' records. */
        EVIDENCE,
        EVERYTHING
    }

    public ScratchCluster(Path parent, String prefix, ClusterPlan plan) {
        try {
            path = Files.createTempDirectory(FileDisk.createFolders(parent), prefix + "-")
                    .toAbsolutePath()
                    .normalize();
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

    /** Returns whether there are logs to keep: no node may have been started, or Ctrl-C may have come first. */
    public synchronized boolean keep(Kept what) {
        kept = what;
        return Files.exists(new ClusterPaths(path).logs());
    }

    LoadSettings loadSettings() {
        ClusterFolder folder = cluster.folder();
        return new LoadSettings(folder.venue(), folder::keyOf).clusterFolder(folder.path());
    }

    Path recordFile() {
        return path.resolve(RECORD);
    }

    void stopNodes() {
        NodeProcesses processes = new NodeProcesses(new ClusterPaths(path));
        processes.kill(processes.recordedNames());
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
        paths.locked(() -> {
            stopNodes();
            MachineMemory.OF_THIS_MACHINE.forget(path);
            if (kept == Kept.EVIDENCE && Files.exists(paths.logs())) {
                Folders.walk(path).stream()
                        .filter(entry -> path.equals(entry.getParent()) && !entry.equals(paths.logs()))
                        .filter(entry -> !entry.getFileName().toString().startsWith(RECORD))
                        .forEach(Folders::delete);
            } else if (kept != Kept.EVERYTHING) {
                Folders.delete(path);
            }
        });
    }
}
