package halyard.fix;

import halyard.fix.wire.Sender;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Login;
import halyard.orders.Sharding;
import halyard.venue.Instrument;

/**
 * What all the parts of one session know.
 *
 * @param stir has the session advanced at the end of the turn, for those who may not call the core just now
 */
record Seat(FixServer server, Connection connection, GatewayCore core, Login login, Logon logon, Runnable stir) {
    Sender sender() {
        return connection.sender();
    }

    int shardCount() {
        return server.venue().shardCount();
    }

    int shardOf(int instrument) {
        return Sharding.shardOf(instrument, shardCount());
    }

    /** For the answer to a request that names an order's ID with the wrong account or symbol. */
    String whereIs(Order order) {
        return "this account and symbol have no such order; one with this ID is in account "
                + order.name.account + " and "
                + instrument(order.name.instrument).symbol();
    }

    /** One that left the venue file before the journal was seeded is named by its ID, in whole steps. */
    Instrument instrument(int id) {
        Instrument listed = core.instruments().byId(id);
        return listed != null ? listed : new Instrument(id, "#" + id);
    }
}
