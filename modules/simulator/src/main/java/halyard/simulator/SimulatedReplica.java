package halyard.simulator;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Venue;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's machine: a disk that lasts, and a process that comes and goes. */
final class SimulatedReplica {
    final Site site;
    final int shard;
    final FakeDisk disk;

    private final FakeWorld world;
    private final Venue venue;
    private FakeLoop loop;
    private @Nullable ShardReplica running;
    private boolean diskIsBad;
    private boolean mayFail;

    SimulatedReplica(FakeWorld world, Venue venue, Site site, int shard) {
        this.world = world;
        this.venue = venue;
        this.site = site;
        this.shard = shard;
        disk = world.newDisk();
        loop = launch();
    }

    FakeLoop loop() {
        return loop;
    }

    boolean isUp() {
        return loop.isAlive() && running != null;
    }

    ShardReplica replica() {
        return Objects.requireNonNull(running);
    }

    boolean isIn(Phase phase) {
        return isUp() && replica().phase() == phase;
    }

    boolean isServing() {
        return isIn(Phase.PRIMARY) || isIn(Phase.BACKUP);
    }

    /** Whether its disk was tampered with and it has not caught up since. */
    boolean hasBadDisk() {
        diskIsBad &= !isServing();
        return diskIsBad;
    }

    /** Whether a disk failure has been armed. */
    boolean mayFail() {
        return mayFail;
    }

    void startIfDown() {
        if (!loop.isAlive()) {
            disk.disarmPowerCut();
            loop = launch();
        }
    }

    void kill() {
        hasBadDisk();
        loop.kill();
    }

    void losePower() {
        hasBadDisk();
        loop.killSilently();
        disk.losePower();
    }

    /** Stops it and changes its disk behind its back. */
    void tamper(Consumer<FakeDisk> change) {
        losePower();
        change.accept(disk);
        diskIsBad = true;
    }

    /** Makes a coming sync or write fail, which must stop the process. */
    void failDisk(boolean onSync) {
        mayFail = true;
        if (onSync) {
            disk.failNextSync();
        } else {
            disk.failNextWrite();
        }
    }

    @Override
    public String toString() {
        return "shard " + shard + " in " + site
                + (isUp()
                        ? " " + replica().phase() + " epoch " + replica().epoch() + " at "
                                + replica().position()
                        : " down");
    }

    private FakeLoop launch() {
        FakeLoop fresh = world.newLoop(site + "-" + shard, site.ordinal());
        fresh.onFailure(failure -> {
            if (!mayFail || !(failure instanceof UncheckedIOException)) {
                throw new IllegalStateException(this + " crashed", failure);
            }
            fresh.log("stops: " + failure.getMessage());
        });
        running = null;
        fresh.start(self -> {
            running = new ShardReplica(venue, site, shard, self, disk, ReplicaSettings.tiny());
            return running;
        });
        return fresh;
    }
}
