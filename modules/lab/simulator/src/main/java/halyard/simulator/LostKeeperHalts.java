package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An operator who ends the halts that follow the loss of both a pledge's holder, or its disk, and its keeper, and no others.
 * A note is believed only if its
 * keeper's machine really has rebooted, and its holder really is lost. The ledger stays open, since no ack may be lost.
 */
final class LostKeeperHalts {
    /** By then every keeper that runs has found its replica. */
    private static final long PATIENCE_NS = 3 * SECOND;

    private static final long RESUME_LIMIT_NS = 10 * SECOND;

    private final SimulatedVenue venue;
    private final DiskTampering disks;
    private final FakeLoop narrator;
    private final Map<SimulatedReplica, Long> haltedSinceNs = new HashMap<>();
    private boolean isBusy;

    LostKeeperHalts(SimulatedVenue venue, DiskTampering disks, FakeLoop narrator) {
        this.venue = venue;
        this.disks = disks;
        this.narrator = narrator;
    }

    void endAny() {
        if (isBusy) {
            return;
        }
        for (SimulatedReplica giver : List.copyOf(venue.replicas)) {
            Optional<SimulatedReplica> holder = lostHolderOf(giver);
            long nowNs = venue.world.nowNs();
            if (holder.isEmpty()) {
                haltedSinceNs.remove(giver);
            } else if (nowNs - haltedSinceNs.computeIfAbsent(giver, first -> nowNs) >= PATIENCE_NS) {
                isBusy = true;
                end(giver, holder.get());
                haltedSinceNs.remove(giver);
                isBusy = false;
            }
        }
    }

    private Optional<SimulatedReplica> lostHolderOf(SimulatedReplica giver) {
        if (!giver.isUp() || giver.isServing() || rebootedKeepersOf(giver).isEmpty()) {
            return Optional.empty();
        }
        String note = giver.replica().note();
        return Arrays.stream(Site.values())
                .map(site -> venue.replica(site, giver.shard))
                .filter(holder -> (note.startsWith("halted: it can't meet " + holder.site) && holder.hasBadDisk())
                        || (note.startsWith("halted: " + giver.site + " is pledged to " + holder.site)
                                && isCutOff(holder, giver)))
                .findFirst();
    }

    private List<SimulatedGateway> rebootedKeepersOf(SimulatedReplica giver) {
        return venue.gatewaysIn(giver.site).stream()
                .filter(gateway -> gateway.hasRebooted()
                        && giver.replica()
                                .pledges()
                                .unreachedKeepers(giver.loop().nanoTime())
                                .contains(gateway.node.name()))
                .toList();
    }

    private boolean isCutOff(SimulatedReplica holder, SimulatedReplica giver) {
        return venue.world.network().isBlocked(holder.site.ordinal(), giver.site.ordinal());
    }

    private void end(SimulatedReplica giver, SimulatedReplica holder) {
        if (isCutOff(holder, giver) && !disks.isAllowedAt(holder)) {
            narrator.log("the operator brings back " + holder + ", which has the only whole history");
            venue.world.network().heal();
            return;
        }
        narrator.log("the operator resumes " + giver + " without " + holder.site);
        holder.kill();
        List<SimulatedReplica> pair = venue.replicasOf(giver.shard).stream()
                .filter(replica -> replica != holder)
                .toList();
        for (SimulatedReplica replica : pair) {
            List<SimulatedGateway> stopped = rebootedKeepersOf(replica);
            stopped.forEach(SimulatedGateway::stopNamesakes);
            List<String> names = stopped.stream().map(each -> each.node.name()).toList();
            String objection = Operator.resume(venue, replica, holder.site, names);
            if (!objection.isEmpty()) {
                throw new SimulationFailure(replica + " won't resume: " + objection);
            }
        }
        venue.await(
                "the end of a lost keeper's halt",
                RESUME_LIMIT_NS,
                () -> pair.stream().allMatch(SimulatedReplica::isServing));
        holder.tamper(FakeDisk::wipe);
        holder.startIfDown();
        venue.tally.add(Milestone.LOST_KEEPER, 1);
    }
}
