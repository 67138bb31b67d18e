package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Shard 0 is down, so a logon with cancel-on-disconnect gets no rank. The other shard has the instrument 2. */
final class UnrankedGuardTest extends PlainScenario {
    @Override
    int shardCount() {
        return 2;
    }

    @Test
    void itsMessagesDoNotUndoASuccessorsRelease() {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient earlier = share(Site.NORTH);
        earlier.cancelOnDisconnect(60_000);
        order(earlier, "old");
        earlier.close();
        venue.replicas.stream().filter(replica -> replica.shard == 0).forEach(SimulatedReplica::kill);
        var unranked = new PlainClient(
                venue, Site.NORTH, Site.COUNT + 5, 1, OptionalLong.of(0), each -> each.reachable = true);
        run(1500);
        unranked.cancelOnDisconnect(500);
        run(200);

        var successor = new PlainClient(
                venue, Site.SOUTH, Site.COUNT + 6, 1, OptionalLong.of(0), true, each -> each.reachable = true);
        run(1500);
        order(successor, "new");
        run(1500);
        unranked.close();
        run(2000);

        assertThat(watcher.heard).containsExactly("old RESTED", "new RESTED");
    }

    private static void order(PlainClient client, String id) {
        client.instrument = 2;
        client.buy(id);
        client.awaitAnswer(id);
    }
}
