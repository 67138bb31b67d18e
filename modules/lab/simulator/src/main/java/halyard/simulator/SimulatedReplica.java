package halyard.simulator;

import halyard.engine.Commons;
import halyard.engine.Crew;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.LogLine;
import halyard.history.Archive;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard in a {@link SimulatedEngine}. A fault at its process or its disk strikes the whole crew. */
final class SimulatedReplica {
    final Site site;
    final int shard;
    final FakeDisk disk;
    final SimulatedEngine engine;

    private final SimulatedVenue venue;
    private final Ledger ledger;
    private @Nullable ShardReplica running;
    /** A new folder is an empty one. */
    private boolean diskIsBad = true;

    private boolean mayRaiseAlarm;
    private boolean mayDiverge;

    SimulatedReplica(SimulatedVenue venue, SimulatedEngine engine, int shard, Ledger ledger) {
        this.ledger = ledger;
        this.venue = venue;
        this.engine = engine;
        this.shard = shard;
        site = engine.node.site();
        disk = engine.disk;
    }

    FakeLoop loop() {
        return engine.loop();
    }

    /** The replicas in its process, itself among them. */
    List<SimulatedReplica> crew() {
        return engine.replicas;
    }

    /** Where a file or folder of its own is on the disk. */
    String pathOf(String name) {
        return engine.isShared() ? folder() + "/" + name : name;
    }

    boolean isUp() {
        return loop().isAlive() && running != null;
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

    boolean holdsPledgeOf(Site giver) {
        return isUp() && replica().pledges().holdsPledgeOf() == giver;
    }

    boolean isPledgedTo(Site holder) {
        return isUp() && replica().pledges().pledgedTo() == holder;
    }

    /** Its pledge may still be on the way. */
    boolean mayVouchFor(SimulatedReplica giver) {
        return holdsPledgeOf(giver.site) || giver.isPledgedTo(site);
    }

    boolean hasSoftPledgeHeldBy(SimulatedReplica holder) {
        return isPledgedTo(holder.site) && replica().pledges().isHeld();
    }

    /** Whether its disk was tampered with and it has not caught up since. */
    boolean hasBadDisk() {
        diskIsBad &= !isServing();
        return diskIsBad;
    }

    boolean wrote(LogLine line) {
        return line.loop().equals(engine.logName() + " shard-" + shard);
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
        engine.startIfDown();
    }

    void kill() {
        crew().forEach(SimulatedReplica::hasBadDisk);
        loop().kill();
    }

    void losePower() {
        crew().forEach(SimulatedReplica::hasBadDisk);
        loop().killSilently();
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
        crew().forEach(mate -> mate.diskIsBad = true);
    }

    Disk archive() {
        return Archive.of(ownFolder().folder("history"));
    }

    void setArchiveAway(boolean away) {
        FakeDisk.setAway(archive(), away);
    }

    /** Makes a coming sync or write fail, which must stop the process. */
    void failDisk(boolean onSync) {
        engine.expectDiskFailure();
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

    /** Forgets the last process. */
    void onLaunch() {
        countDiskLookups();
        running = null;
        mayRaiseAlarm = false;
        mayDiverge = false;
    }

    void open(Crew crew, Commons commons) {
        running =
                new ShardReplica(engine.file(), site, shard, crew.loopOf(shard), ownFolder(), commons, venue.settings);
    }

    /** What to do after each turn of the present process. */
    Runnable watch() {
        Runnable look = ledger.watch(site, engine.node.tenancy(), replica(), venue.world);
        return () -> {
            if (!mayDiverge) {
                look.run();
            }
        };
    }

    Disk ownFolder() {
        return engine.isShared() ? disk.folder(folder()) : disk;
    }

    private String folder() {
        return "shard-" + shard;
    }
}
