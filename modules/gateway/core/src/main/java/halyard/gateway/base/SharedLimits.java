package halyard.gateway.base;

import halyard.runtime.SharedBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What all of a gateway's threads count together, so that no limit grows with its workers or protocols. */
public final class SharedLimits {
    public static final int MAX_ORDERS_IN_LISTS = 200_000;

    public final GatewaySettings settings;
    /** The open orders in HTTP's unfinished answers. */
    public final FairBudget ordersInLists = new FairBudget(MAX_ORDERS_IN_LISTS);
    /** Sockets that have shown a key. */
    public final FairPlaces connections;
    /** Of all cores. HTTP's outlast their connections. */
    public final FairPlaces sessions;

    private final Map<String, SharedBudget> budgets = new ConcurrentHashMap<>();
    private final Map<String, FairPlaces> places = new ConcurrentHashMap<>();
    private final Map<Integer, AtomicLong> allowances = new ConcurrentHashMap<>();

    public SharedLimits(GatewaySettings settings) {
        this.settings = settings;
        connections = new FairPlaces(settings.sessions());
        sessions = new FairPlaces(settings.sessions());
    }

    /** A thread's part of the budget with this name. All who name it must give the same limit. */
    public SharedBudget.Part partOf(String name, long limit) {
        return budgets.computeIfAbsent(name, absent -> new SharedBudget(limit)).newPart();
    }

    /** Like {@link #partOf}. */
    public FairPlaces placesOf(String name, int capacity) {
        return places.computeIfAbsent(name, absent -> new FairPlaces(capacity));
    }

    /** When a session's rate limit would allow a whole burst again, on the loops' clock. */
    public AtomicLong allowanceOf(int session) {
        return allowances.computeIfAbsent(session, absent -> new AtomicLong());
    }
}
