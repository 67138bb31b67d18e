package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.load.Progress;
import halyard.node.Machine;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The main job: three sites take a spike, and lose North in the middle of it without losing an ack. */
public final class Demo {
    private static final Duration LOAD_PATIENCE = Duration.ofSeconds(20);
    private static final long PROGRESS_NS = 2_000_000_000;
    /** Three replicas' journals, histories and ID indexes, and the clients' record. */
    private static final long DISK_BYTES_PER_ACTION = 500;

    private final ScratchCluster scratch;
    private final DemoSize size;
    private final Consumer<String> narrator;
    private final CheckedLoad load;
    private long killedNs;
    private long restartedNs;
    private long rejoinedNs;
    private long nextProgressNs = PROGRESS_NS;

    public Demo(ScratchCluster scratch, DemoSize size, Consumer<String> narrator) {
        this.scratch = scratch;
        this.size = size;
        this.narrator = narrator;
        load = new CheckedLoad(scratch, size.profile(), LOAD_PATIENCE, narrator);
    }

    /** Returns what went wrong, which is nothing if the demo passed. */
    public List<String> run() throws IOException {
        requireDiskSpace();
        Venue venue = scratch.cluster().venue();
        narrator.accept(Text.format(
                "On %d cores: %d shards, %,d actions/s and then a spike of %,d/s for %d s, in %s",
                Machine.here().cores(),
                venue.shardCount(),
                size.calmRate(),
                size.rate(),
                size.seconds(),
                scratch.path()));
        narrator.accept("Starting North, South and West...");
        scratch.cluster().up(LocalCluster.DEFAULT_PATIENCE);
        narrator.accept(scratch.cluster().folder().describeConsole());
        narrator.accept("Every shard serves. Starting the clients...");
        CheckedLoad.Findings findings = load.run(this::loseNorth, this::show);
        DemoReport report = new DemoReport(findings, size.spikeStartNs(), killedNs, restartedNs, rejoinedNs);
        report.lines().forEach(narrator);
        return report.problems();
    }

    private void requireDiskSpace() throws IOException {
        long needed = size.profile().rows() * DISK_BYTES_PER_ACTION;
        long free = Files.getFileStore(scratch.path()).getUsableSpace();
        if (free < needed) {
            throw new ClusterException(Text.format(
                    "this demo needs %.1f GB of disk, and %s has %.1f GB free",
                    needed / 1e9, scratch.path().toString(), free / 1e9));
        }
    }

    private void loseNorth() {
        LocalCluster cluster = scratch.cluster();
        load.awaitElapsed(size.spikeStartNs());
        load.say("The spike begins.");
        load.awaitElapsed(size.killNs());
        killedNs = load.elapsedNs();
        cluster.kill(Site.NORTH.toString());
        load.say("North has lost power: it went silent, and its processes are dead.");
        load.awaitElapsed(size.restartNs());
        load.say("Starting North again.");
        restartedNs = load.elapsedNs();
        cluster.up(LocalCluster.DEFAULT_PATIENCE);
        rejoinedNs = load.elapsedNs();
        load.say("North has caught up and serves.");
    }

    private void show(Progress progress) {
        if (progress.elapsedNs() >= nextProgressNs) {
            nextProgressNs = (progress.elapsedNs() / PROGRESS_NS + 1) * PROGRESS_NS;
            load.say(Text.format(
                    "acked %,d  rejected %,d  waiting %,d  p99 %.1f ms",
                    progress.acked(),
                    progress.rejected(),
                    progress.outstanding(),
                    progress.recent().p99()));
        }
    }
}
