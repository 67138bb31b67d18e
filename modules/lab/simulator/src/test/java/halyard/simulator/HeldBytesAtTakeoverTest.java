package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed connection's bytes arrive after a new primary has opened, and before what it inherited is final. */
final class HeldBytesAtTakeoverTest extends PlainScenario {
    /** It keeps the next connection's action from being final, before the kill and well after the opening. */
    private static final long SYNC_NS = 100 * MS;

    /** West hears of the opening 35 ms late. */
    @ParameterizedTest
    @ValueSource(ints = {45, 60, 75})
    void theyAreNotSequencedBehindTheNextConnectionsAction(int msAfterTheOpening) {
        PlainClient old = logOnWithOrder(Site.WEST);
        network.block(old.zone, WEST);
        old.replace("first", "order");
        run(400);
        PlainClient next = logOn(Site.NORTH);
        venue.replicas.forEach(replica -> replica.loop().setWorkerLatency(SYNC_NS, SYNC_NS));
        network.block(NORTH, WEST); // So its fence dies with the primary.
        next.replace("second", "order");
        run(5);

        venue.replica(Site.NORTH, 0).kill();
        venue.await("a takeover", 2 * SECOND, () -> venue.replica(Site.SOUTH, 0).isIn(Phase.PRIMARY));
        run(msAfterTheOpening);
        assertThat(next.heard).as("the action must not be final yet").isEmpty();
        network.heal();
        old.close(); // Not sooner, or the network would release its bytes at a random time.
        run(2000);

        assertThat(next.heard).containsExactly("second RESTED");
    }
}
