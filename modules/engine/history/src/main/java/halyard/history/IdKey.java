package halyard.history;

import halyard.orders.ClientId;

/** A client ID in its scope, with its hash. Mutable and reused. */
final class IdKey {
    final ClientId id = new ClientId();
    int account;
    int instrument;
    long hash;

    void set(int account, int instrument, ClientId id, long hash) {
        this.account = account;
        this.instrument = instrument;
        this.id.set(id);
        this.hash = hash;
    }

    boolean is(int account, int instrument, ClientId id) {
        return this.account == account && this.instrument == instrument && this.id.equals(id);
    }
}
