package halyard.simulator;

import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.LogLine;
import halyard.history.Archive;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.Trunks;
import halyard.shardprotocol.sbe.Phase;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's machine: a disk that lasts, and a process that comes and goes. */
final class SimulatedReplica {
    final Site site;
    final int shard;
    final FakeDisk disk;

    private final SimulatedVenue venue;
    private final Ledger ledger;
    private FakeLoop loop;
    private @Nullable ShardReplica running;
    /** A new folder is an empty one. */
    private boolean diskIsBad = true;

    private boolean mayRaiseAlarm;
    private boolean mayDiverge;
    private boolean mayFail;

    SimulatedReplica(SimulatedVenue venue, Site site, int shard, Ledger ledger) {
        this.ledger = ledger;
        this.venue = venue;
        this.site = site;
        this.shard = shard;
        disk = venue.world.newDisk();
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

    boolean wrote(LogLine line) {
        return line.loop().equals(loop.name());
    }

    /** Lets the present process stop serving with an alarm, which otherwise fails the run. */
    void expectAlarm() {
        mayRaiseAlarm = true;
    }

    /** The same for a process that was given a wrong state, which the ledger would otherwise be first to notice. */
    void expectDivergence() {
        expectAlarm();
        mayDiverge = true;
    }

    boolean expectsAlarm(LogLine line) {
        return mayRaiseAlarm && wrote(line);
    }

    void countDiskLookups() {
        venue.tally.add(Milestone.DISK_LOOKUP, running == null ? 0 : running.diskLookups());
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

    /** Cuts its power and changes its disk behind its back. */
    void tamper(Consumer<FakeDisk> change) {
        losePower();
        tamperUnderWitness(change);
    }

    /** Kills only the process, so that its witness outlives the change. */
    void tamperUnderWitness(Consumer<FakeDisk> change) {
        kill();
        change.accept(disk);
        diskIsBad = true;
    }

    Disk archive() {
        return Archive.of(disk.folder("history"));
    }

    void setArchiveAway(boolean away) {
        FakeDisk.setAway(archive(), away);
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
        FakeLoop fresh = venue.world.newLoop(site + "-" + shard, site.ordinal());
        fresh.onFailure(failure -> {
            if (!mayFail || !(failure instanceof UncheckedIOException)) {
                throw new IllegalStateException(this + " crashed", failure);
            }
            fresh.log("stops: " + failure.getMessage());
        });
        countDiskLookups();
        running = null;
        mayRaiseAlarm = false;
        mayDiverge = false;
        fresh.start(self -> {
            var trunks = new Trunks(
                    self, venue.venue.waysOfEngine(site), venue.venue.tuning().takeoverTimeoutNs());
            running = new ShardReplica(venue.venue, site, shard, trunks, disk, venue.settings);
            Duty watched = ledger.watch(site, running);
            ShardReplica unwatched = running;
            return trunks.around(nowNs -> (mayDiverge ? unwatched : watched).work(nowNs));
        });
        return fresh;
    }
}
