package halyard.check;

import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;

/** A client ID with the account and instrument that it belongs to. */
record ScopedId(int account, int instrument, ClientId id) {
    private static final long PILE_SEED = 1;

    long pile(int pileCount) {
        return Math.floorMod(id.hash(PILE_SEED, account, instrument), pileCount);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ScopedId that
                && account == that.account
                && instrument == that.instrument
                && id.equals(that.id);
    }

    @Override
    public int hashCode() {
        return (int) id.hash(0, account, instrument);
    }
}
