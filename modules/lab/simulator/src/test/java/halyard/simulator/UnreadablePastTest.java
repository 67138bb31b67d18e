package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.client.Cursors;
import halyard.client.Subscription;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica whose disk hangs keeps up from memory, but can't read its past. */
final class UnreadablePastTest extends Scenario {
    @Test
    void itsSitesGatewayReadsOlderEventsFromAnotherReplica() {
        long position = trade(north, 3000).position();
        for (String worker : List.of("sync", "excerpts", "pages", "probe")) {
            north.loop().setWorkerLatency(worker, 20 * SECOND, 20 * SECOND);
        }
        venue.gateway(Site.NORTH).loop().kill(); // It too has recent events in memory.
        venue.gateway(Site.NORTH).startIfDown();
        world.runFor(6 * SECOND);

        SimulatedClient resumed = venue.newClient(Site.NORTH, 9, Cursors.NONE);
        resumed.subscribe(
                new Subscription(List.of(), false, new Cursors(venue.venue.id(), List.of(new Cursors.Shard(0, 0, 0)))));

        runUntil("the replay", 2 * SECOND, () -> resumed.streamPosition(0) >= position);
        resumed.leave();
    }
}
