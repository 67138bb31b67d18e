package halyard.simulator;

import halyard.client.Ack;
import halyard.orders.Action;

/** A client ID with the account and instrument that it belongs to. */
record ScopedId(int account, int instrument, String id) {
    static ScopedId of(Action action) {
        return new ScopedId(action.account, action.instrument, action.clientId.toString());
    }

    static ScopedId of(Ack ack) {
        return new ScopedId(ack.account, ack.instrument, ack.clientId.toString());
    }
}
