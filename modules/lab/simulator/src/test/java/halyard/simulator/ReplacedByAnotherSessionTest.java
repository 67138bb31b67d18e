package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session hears every fill of its orders, whoever made them trade. The check after each story compares their terms. */
final class ReplacedByAnotherSessionTest extends Scenario {
    /** The larger group spans several blocks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void bothSessionsHearTheFillsLiveAndOnResuming(int fills) {
        for (int i = 0; i < fills; i++) {
            ack(south, order(1, Side.SELL, 200, 1));
        }
        Action bid = order(2, Side.BUY, 100, 1000);
        ack(west, bid);
        Action replace = order(2, Side.BUY, 200, 1000);
        replace.kind = ActionKind.REPLACE;
        replace.refId.set(bid.clientId);
        Cursors ownerBefore = clientAt(west).core().reportCursors();
        long replacerBefore = reportsTo(clientAt(north));

        ack(north, replace);
        world.runFor(200 * MS);

        long ownersReports = ownerBefore.shards().get(0).number() + fills;
        assertThat(reportsTo(clientAt(north))).isEqualTo(replacerBefore + 1 + fills);
        assertThat(reportsTo(clientAt(west))).isEqualTo(ownersReports);

        clientAt(west).core().close();
        SimulatedClient resumed = venue.newClient(south.site, 3, ownerBefore);
        venue.clients.set(west.site.ordinal(), resumed);
        world.runFor(SECOND);
        assertThat(reportsTo(resumed)).isEqualTo(ownersReports);
    }

    private Action order(int account, Side side, long price, long quantity) {
        Action order = order();
        order.instrument = 2;
        order.account = account;
        order.side = side;
        order.price = price;
        order.quantity = quantity;
        return order;
    }

    private static long reportsTo(SimulatedClient client) {
        return client.core().reportCursors().shards().get(0).number();
    }
}
