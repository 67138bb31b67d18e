package halyard.gateway.orders;

import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;

/** A client ID in its scope, as a key. */
public final class Name {
    public final int account;
    public final int instrument;
    public final ClientId id;

    private final int hash;

    /** The seed keeps clients from choosing IDs that collide. The ID must not change while this is in a map. */
    public Name(long seed, int account, int instrument, ClientId id) {
        this.account = account;
        this.instrument = instrument;
        this.id = id;
        hash = (int) id.quickHash(seed, account, instrument);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Name name
                && account == name.account
                && instrument == name.instrument
                && id.equals(name.id);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
