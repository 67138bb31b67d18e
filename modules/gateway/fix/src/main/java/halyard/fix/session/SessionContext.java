package halyard.fix.session;

import halyard.fix.FixServer;
import halyard.fix.wire.Sender;
import halyard.gateway.directory.Login;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Sharding;
import halyard.venue.Instrument;

/**
 * What all the parts of one session know.
 *
 * @param stir has the session advanced at the end of the turn, for those who may not call the core just now
 */
public record SessionContext(
        FixServer server, Connection connection, GatewayCore core, Login login, Logon logon, Runnable stir) {
    public Sender sender() {
        return connection.sender();
    }

    public int shardCount() {
        return server.venue().shardCount();
    }

    public int shardOf(int instrument) {
        return Sharding.shardOf(instrument, shardCount());
    }

    /** One that left the venue file before the journal was seeded is named by its ID, in whole steps. */
    public Instrument instrument(int id) {
        Instrument listed = core.instruments().byId(id);
        return listed != null ? listed : new Instrument(id, "#" + id);
    }
}
