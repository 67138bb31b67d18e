package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North's seat goes to a data center that is far away, and South and West are now the ones that are near. */
final class GeographyTest extends Scenario {
    @BeforeEach
    void replaceNorthAndRestartTheOthersInTurn() {
        network.setDelay(Site.NORTH.ordinal(), Site.SOUTH.ordinal(), 35 * MS, 0);
        network.setDelay(Site.SOUTH.ordinal(), Site.WEST.ordinal(), MS, 0);
        venue.seats.makeFar(Site.NORTH);
        venue.seats.replace(Site.NORTH);
        north.kill();
        healAndSettle();
        trade(south, 3);
        for (SimulatedReplica replica : new SimulatedReplica[] {south, west}) {
            restartProcess(replica);
            healAndSettle();
            trade(replica, 3);
        }
        venue.gateways.forEach(gateway -> gateway.loop().kill());
        healAndSettle();
        runUntil("the shard to go to its new home", 30 * SECOND, () -> west.isIn(Phase.PRIMARY));
        world.runFor(3 * SECOND);
    }

    @Test
    void theShardStaysInWestWhoseAcksTakeOnlyTheShortTrip() {
        long epochs = timesLogged("leads epoch");
        world.runFor(20 * SECOND);

        long sentNs = world.nowNs();
        assertThat(trade(west, 1).timeNs() - sentNs).isLessThan(5 * MS);
        assertThat(timesLogged("leads epoch")).isEqualTo(epochs);
    }

    @Test
    void whenWestIsLostSouthTakesOverInOneTripToNorth() {
        venue.losePower(Site.WEST);

        assertThat(longestPauseWhileTrading(south, SECOND)).isLessThan(300 * MS);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
        assertThat(log).anyMatch(line -> line.text().matches("proposes epoch \\d+ to north"));
    }

    @Test
    void theFarSiteDialsLanesToThePeersThatComeAfterIt() {
        SimulatedReplica far = venue.replica(Site.NORTH, 0);

        assertThat(far.loop().linksTo(south.engine.node.address())).isGreaterThan(9);
        assertThat(south.loop().linksTo(west.engine.node.address()))
                .as("the link, two lanes, and its sentry's")
                .isEqualTo(4);
    }
}
