package halyard.simulator;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Changes disks behind the replicas' backs. The design survives one bad disk in a shard at a time, so nothing is done
 * while a peer is still catching up from one, or has damage in its history that it has yet to find.
 */
final class DiskTampering {
    private record OldDisk(FakeDisk disk, Map<SimulatedReplica, Integer> hiddenFlips) {}

    private final SimulatedVenue venue;
    private final FakeLoop narrator;
    private final Map<FakeDisk, OldDisk> oldDisks = new HashMap<>();
    private final Map<FakeDisk, OldDisk> formerMachines = new HashMap<>();
    private final Map<SimulatedReplica, Integer> hiddenFlips = new HashMap<>();

    DiskTampering(SimulatedVenue venue, FakeLoop narrator) {
        this.venue = venue;
        this.narrator = narrator;
        venue.onLog(line -> {
            if (line.text().startsWith("history: repaired")) {
                hiddenFlips.replaceAll((replica, flips) -> replica.wrote(line) ? Math.max(0, flips - 1) : flips);
            }
        });
    }

    /** A disk holds a whole crew, so each of its shards must allow it. */
    boolean isAllowedAt(SimulatedReplica replica) {
        return replica.crew().stream()
                .flatMap(mate -> venue.replicasOf(mate.shard).stream())
                .noneMatch(peer -> peer.site != replica.site && (peer.hasBadDisk() || hiddenFlipsOf(peer) > 0));
    }

    /** Keeps a copy for {@link #restoreOldDisk}: the first time, and then now and again. */
    void perhapsCopy(SimulatedReplica replica) {
        if (!oldDisks.containsKey(replica.disk) || venue.world.random().nextInt(4) == 0) {
            oldDisks.put(replica.disk, new OldDisk(replica.disk.copy(), hiddenFlipsBeside(replica)));
        }
    }

    void restoreOldDisk(SimulatedReplica replica) {
        OldDisk old = Objects.requireNonNull(oldDisks.get(replica.disk));
        tamper(replica, disk -> disk.restore(old.disk));
        hiddenFlips.putAll(old.hiddenFlips);
    }

    void wipe(SimulatedReplica replica) {
        tamper(replica, FakeDisk::wipe);
        replica.crew().forEach(hiddenFlips::remove);
    }

    /** Moves it to a new machine, or back to the one that it left, which still has its disk and its witness. */
    void move(SimulatedReplica replica) {
        OldDisk former = formerMachines.remove(replica.disk);
        if (former == null) {
            replica.kill();
            FakeDisk left = replica.disk.copy();
            left.takeMemoryOf(replica.disk);
            formerMachines.put(replica.disk, new OldDisk(left, hiddenFlipsBeside(replica)));
            replica.tamper(FakeDisk::wipe);
            replica.crew().forEach(hiddenFlips::remove);
        } else {
            replica.tamper(disk -> disk.restore(former.disk));
            replica.disk.takeMemoryOf(former.disk);
            hiddenFlips.putAll(former.hiddenFlips);
        }
    }

    /** Deletes its archived files. Only one site's are ever lost, since their mending is not tracked. */
    void emptyArchive(SimulatedReplica replica) {
        if (replica.site.ordinal() == Math.floorMod(venue.world.seed(), Site.COUNT) && isAllowedAt(replica)) {
            replica.setArchiveAway(false);
            replica.disk.disarmPowerCut();
            replica.archive().list().forEach(replica.archive()::delete);
        }
    }

    void flipBitWhileDown(SimulatedReplica replica) {
        String folder = venue.world.random().nextBoolean() ? "journal/" : "";
        // Most of a journal's bytes are unused or lie before its checkpoint, so one flip is seldom noticed.
        int flips = folder.isEmpty() ? 1 : venue.world.random().nextInt(1, 16);
        tamper(replica, disk -> IntStream.range(0, flips).forEach(unused -> flipBitIn(replica, folder)));
    }

    /** The folder is one of the replica's, or empty for the whole disk. */
    void flipBitIn(SimulatedReplica replica, String folder) {
        String prefix = folder.isEmpty() ? "" : replica.pathOf(folder);
        String path = replica.disk.flipRandomBit(each -> each.startsWith(prefix));
        narrator.log("in " + path);
        for (SimulatedReplica mate : replica.crew()) {
            if (path != null && path.startsWith(mate.pathOf("history/")) && path.matches(".*/(events|archived)-.*")) {
                hiddenFlips.merge(mate, 1, Integer::sum);
            }
        }
    }

    private void tamper(SimulatedReplica replica, Consumer<FakeDisk> change) {
        if (venue.world.random().nextBoolean()) {
            replica.tamper(change);
        } else {
            replica.tamperUnderWitness(change);
        }
    }

    private Map<SimulatedReplica, Integer> hiddenFlipsBeside(SimulatedReplica replica) {
        return replica.crew().stream().collect(Collectors.toMap(mate -> mate, this::hiddenFlipsOf));
    }

    private int hiddenFlipsOf(SimulatedReplica replica) {
        return hiddenFlips.getOrDefault(replica, 0);
    }
}
