package halyard.client;

import halyard.orders.Sharding;
import java.util.Objects;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** What all of a client's gateways have listed. One that has just started may not yet know of an instrument that an earlier one named. */
final class KnownListing {
    /** Instruments that only earlier gateways have named. A resume may have lost them, and freed their IDs. */
    private final IntHashSet unconfirmed = new IntHashSet();

    private @Nullable Listing listing;

    /** False until the first logon. */
    boolean isKnown() {
        return listing != null;
    }

    Listing get() {
        return Objects.requireNonNull(listing);
    }

    int shardOf(int instrument) {
        return Sharding.shardOf(instrument, get().shardCount());
    }

    /** One that stands for the shard in a query. If none is listed there, it is the first that would be. */
    int instrumentOn(int shard) {
        return get().symbolsByInstrument().keySet().stream()
                .filter(instrument -> shardOf(instrument) == shard && !isUnconfirmed(instrument))
                .findFirst()
                .orElse(shard + 1);
    }

    boolean isUnconfirmed(int instrument) {
        return unconfirmed.contains(instrument);
    }

    /** If that contradicts what is known of a symbol, this returns the symbol and learns nothing. */
    @Nullable
    String learn(Listing latest) {
        if (listing == null || listing.hasTheInstrumentsOf(latest)) {
            listing = latest;
            unconfirmed.clear();
            return null;
        }
        String changed = listing.symbolChangedIn(latest);
        if (changed != null) {
            return changed;
        }
        listing = latest.with(listing.instrumentsBySymbol(), listing.termsBySymbol());
        unconfirmed.clear();
        listing.symbolsByInstrument().keySet().stream()
                .filter(instrument -> !latest.symbolsByInstrument().containsKey(instrument))
                .forEach(unconfirmed::add);
        return null;
    }
}
