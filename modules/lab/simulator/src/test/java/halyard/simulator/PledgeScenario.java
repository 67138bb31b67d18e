package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;

/** The steps that stories of pledges share. */
abstract class PledgeScenario extends Scenario {
    /** Returns once the other two hold each other's soft pledges. */
    final void awaitPledges(SimulatedReplica one, SimulatedReplica other) {
        awaitPledge(one, other);
        awaitPledge(other, one);
    }

    final void awaitPledge(SimulatedReplica giver, SimulatedReplica holder) {
        runUntil(giver.site + "'s pledge", 3 * SECOND, () -> giver.hasSoftPledgeHeldBy(holder));
    }

    final void stopCleanly(SimulatedReplica replica) {
        replica.engine.stop(() -> {});
        runUntil("its end", 3 * SECOND, () -> !replica.isUp());
    }

    static void reboot(SimulatedReplica replica) {
        replica.losePower();
        replica.startIfDown();
    }

    static void rebootEmpty(SimulatedReplica replica) {
        restartWith(replica, FakeDisk::wipe);
    }

    /** The site's replica then gives no pledge, and its clients move. */
    final void endKeeperOf(SimulatedReplica replica) {
        venue.gateway(replica.site).loop().kill();
        world.runFor(10 * MS);
    }

    /** No later process can then rule on the pledges that it kept. */
    final void rebootKeeperOf(SimulatedReplica replica) {
        venue.gateway(replica.site).losePower();
        venue.gateway(replica.site).startIfDown();
    }

    final void cutKeeperOf(SimulatedReplica replica) {
        venue.gateway(replica.site).cutFromEngines();
    }

    final void joinKeeperOf(SimulatedReplica replica) {
        venue.gateway(replica.site).joinEngines();
    }

    /** Only these two then reach each other. */
    final void leaveOnly(SimulatedReplica one, SimulatedReplica other) {
        venue.replicas.stream()
                .filter(replica -> replica.site != one.site && replica.site != other.site)
                .forEach(this::isolate);
        join(one, other);
    }

    final void assertHalted(SimulatedReplica from) {
        List<Action> sent = send(from, 1);
        assertNoAckFor(sent, 4 * SECOND);
    }

    final void assertStaysRecovering(SimulatedReplica replica) {
        assertThat(world.runUntil(() -> !replica.isIn(Phase.RECOVERING), 4 * SECOND))
                .as(replica + " has recovered")
                .isFalse();
    }

    final void awaitRecovery(SimulatedReplica replica) {
        runUntil(replica.site + "'s recovery", 5 * SECOND, () -> replica.isUp() && !replica.isIn(Phase.RECOVERING));
    }

    final DiskTampering newDisks() {
        return new DiskTampering(venue, world.newLoop("fault", 0));
    }
}
