package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica whose disk hangs still speaks, but counts as a lost site. */
final class HungDiskTest extends PledgeScenario {
    private static final long HANG_NS = 15 * SECOND;

    @ParameterizedTest
    @CsvSource({"WEST, NORTH", "WEST, SOUTH", "SOUTH, NORTH", "SOUTH, WEST", "NORTH, SOUTH", "NORTH, WEST"})
    void anotherEngineRebootsBesideIt(Site hung, Site rebooting) {
        SimulatedReplica giver = venue.replica(rebooting, 0);
        SimulatedReplica holder = venue.replica(Site.at(Site.COUNT - hung.ordinal() - rebooting.ordinal()), 0);
        hang(venue.replica(hung, 0));
        world.runFor(SECOND);
        awaitPledges(giver, holder);
        long sequence = trade(holder, 1).sequence();

        reboot(giver);

        assertThat(trade(holder, 1).sequence()).isEqualTo(sequence + 1);
    }

    @Test
    void itDoesNotHoldUpAHealingByAskingForAnEpochFirst() {
        hang(north);
        world.runFor(SECOND);
        awaitPledges(south, west);
        south.losePower();
        world.runFor(850 * MS);
        block(north, west);
        world.runFor(900 * MS);
        join(north, west);
        world.runFor(SECOND);

        south.startIfDown();

        awaitRecovery(south);
        trade(west, 1);
    }

    @Test
    void thePledgesEndOnceItWorks() {
        hang(west);
        world.runFor(SECOND);
        awaitPledges(north, south);
        world.runFor(5 * SECOND);
        assertThat(timesLogged("a soft pledge")).isEqualTo(2);

        slowSyncs(west, MS);

        runUntil("their end", HANG_NS, () -> !north.isPledgedTo(Site.SOUTH) && !south.isPledgedTo(Site.NORTH));
    }

    @Test
    void disksThatAreAllAsSlowAreNotLost() {
        venue.replicas.forEach(replica -> slowSyncs(replica, 4 * SECOND));
        send(north, 1);

        world.runFor(12 * SECOND);

        assertThat(timesLogged("a soft pledge")).isZero();
    }

    @Test
    void aRebootThatComesBeforeThePledgeSaysThatTheShardHasHalted() {
        hang(west);
        reboot(north);

        assertHalted(south);

        assertThat(north.replica().note())
                .startsWith("halted: ")
                .contains("west's disk is stuck", "resume --without west");
        assertThat(south.replica().note()).isEqualTo(north.replica().note());
    }

    @AfterEach
    void outlastTheHang() {
        venue.healEverything();
        world.runFor(HANG_NS);
    }

    private void hang(SimulatedReplica replica) {
        slowSyncs(replica, HANG_NS);
        send(north, 1);
        world.runFor(100 * MS);
    }
}
