package halyard.simulator;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Changes disks behind the replicas' backs. The design survives one bad disk in a shard at a time, so nothing is done
 * while a peer is still catching up from one, or has damage in its history that it has yet to find.
 */
final class DiskTampering {
    private record OldDisk(FakeDisk disk, int hiddenFlips) {}

    private final SimulatedVenue venue;
    private final FakeLoop narrator;
    private final Map<SimulatedReplica, OldDisk> oldDisks = new HashMap<>();
    private final Map<SimulatedReplica, OldDisk> formerMachines = new HashMap<>();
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

    boolean isAllowedAt(SimulatedReplica replica) {
        return venue.replicasOf(replica.shard).stream()
                .noneMatch(peer -> peer != replica && (peer.hasBadDisk() || hiddenFlipsOf(peer) > 0));
    }

    /** Keeps a copy for {@link #restoreOldDisk}: the first time, and then now and again. */
    void perhapsCopy(SimulatedReplica replica) {
        if (!oldDisks.containsKey(replica) || venue.world.random().nextInt(4) == 0) {
            oldDisks.put(replica, new OldDisk(replica.disk.copy(), hiddenFlipsOf(replica)));
        }
    }

    void restoreOldDisk(SimulatedReplica replica) {
        OldDisk old = Objects.requireNonNull(oldDisks.get(replica));
        tamper(replica, disk -> disk.restore(old.disk));
        hiddenFlips.put(replica, old.hiddenFlips);
    }

    void wipe(SimulatedReplica replica) {
        tamper(replica, FakeDisk::wipe);
        hiddenFlips.remove(replica);
    }

    /** Moves it to a new machine, or back to the one that it left, which still has its disk and its witness. */
    void move(SimulatedReplica replica) {
        OldDisk former = formerMachines.remove(replica);
        if (former == null) {
            replica.kill();
            FakeDisk left = replica.disk.copy();
            left.takeMemoryOf(replica.disk);
            formerMachines.put(replica, new OldDisk(left, hiddenFlipsOf(replica)));
            replica.tamper(FakeDisk::wipe);
            hiddenFlips.remove(replica);
        } else {
            replica.tamper(disk -> disk.restore(former.disk));
            replica.disk.takeMemoryOf(former.disk);
            hiddenFlips.put(replica, former.hiddenFlips);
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

    void flipBitIn(SimulatedReplica replica, String folder) {
        String path = replica.disk.flipRandomBit(each -> each.startsWith(folder));
        narrator.log("in " + path);
        if (path != null && path.startsWith("history/") && path.contains("/events-")) {
            hiddenFlips.merge(replica, 1, Integer::sum);
        }
    }

    private void tamper(SimulatedReplica replica, Consumer<FakeDisk> change) {
        if (venue.world.random().nextBoolean()) {
            replica.tamper(change);
        } else {
            replica.tamperUnderWitness(change);
        }
    }

    private int hiddenFlipsOf(SimulatedReplica replica) {
        return hiddenFlips.getOrDefault(replica, 0);
    }
}
