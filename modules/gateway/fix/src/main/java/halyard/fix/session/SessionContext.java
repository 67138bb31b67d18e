package halyard.fix.session;

import halyard.fix.wire.Sender;
import halyard.gateway.directory.Login;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import halyard.venue.Instrument;

/**
 * What all the parts of one session know.
 *
 * @param stir has the session advanced at the end of the turn, for those who may not call the core just now
 */
public record SessionContext(FixThread thread, Sender sender, Login login, Logon logon, Runnable stir) {
    public GatewayCore core() {
        return thread.core;
    }

    public Loop loop() {
        return thread.loop;
    }

    public int shardCount() {
        return thread.core.shards.length;
    }

    public int shardOf(int instrument) {
        return Sharding.shardOf(instrument, shardCount());
    }

    /** One that left the venue file before the journal was seeded is named by its ID, in whole steps. */
    public Instrument instrument(int id) {
        Instrument listed = thread.core.instruments().byId(id);
        return listed != null ? listed : new Instrument(id, "#" + id);
    }
}
