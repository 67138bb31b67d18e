package halyard.fix.reports;

import halyard.gateway.base.FairPlaces;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.orders.Name;
import halyard.orders.ClientId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds what all of a gateway's FIX sessions remember of orders, and keeps the names that were used lately. */
public final class SharedCaches {
    /** Of {@link #openOrders}, whose lock all cores share. */
    static final int ORDERS_A_PLACE = 8;

    // An order takes about 500 bytes, so the two hold a sixth of the heap at most.
    private static final long MAX_OPEN_ORDERS = Runtime.getRuntime().maxMemory() / 4096;
    private static final int PLACES_FOR_ANY_FIRM = (int) (MAX_OPEN_ORDERS * 4 / 5 / ORDERS_A_PLACE);
    private static final long MAX_RECENT_NAMES = Math.min(100_000, MAX_OPEN_ORDERS / 4);

    /** Each takes about 400 bytes. A session that finds no room still holds the rest of its block. */
    public final FairPlaces heldReports;

    public final FairPlaces openOrders;

    /** A resume may have given up what was remembered in an earlier era of the order's shard. */
    private record Recent(Order order, int era) {}

    private final long seed;
    private final long mostRecentNames;
    /** The IDs of amendments and of finished orders. It only spares lookups: the history has them all. */
    private final Map<Name, Recent> recent = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Name, Recent> eldest) {
            return size() > mostRecentNames;
        }
    };

    public SharedCaches(SharedLimits limits, int workers, long seed) {
        heldReports = limits.placesOf("held FIX reports", (int) Math.min(1 << 16, MAX_OPEN_ORDERS / 4));
        openOrders = limits.placesOf("open FIX orders", PLACES_FOR_ANY_FIRM);

        mostRecentNames = MAX_RECENT_NAMES / Math.max(1, workers);
        this.seed = seed;
    }

    public Name name(int account, int instrument, ClientId id) {
        return new Name(seed, account, instrument, id);
    }

    public void remember(Name name, Order order, int era) {
        recent.put(name, new Recent(order, era));
    }

    @Nullable
    public Order recall(Name name, int era) {
        Recent found = recent.get(name);
        return found == null || found.era != era ? null : found.order;
    }
}
