package halyard.referencebook;

import halyard.orders.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stops that wait off the book, and the order in which trades trigger them (S3, S4). */
public final class ParkedStops {
    private final NavigableMap<Place, RestingOrder> buys = new TreeMap<>();
    private final NavigableMap<Place, RestingOrder> sells = new TreeMap<>();
    private final Map<Long, RestingOrder> byId = new HashMap<>();

    public @Nullable RestingOrder find(long orderId) {
        return byId.get(orderId);
    }

    public Collection<RestingOrder> all() {
        return byId.values();
    }

    public void add(RestingOrder stop) {
        byId.put(stop.id(), stop);
        waitingOn(stop.side()).put(Place.ofStop(stop), stop);
    }

    public @Nullable RestingOrder remove(long orderId) {
        RestingOrder stop = byId.remove(orderId);
        if (stop != null) {
            waitingOn(stop.side()).remove(Place.ofStop(stop));
        }
        return stop;
    }

    /** The stops that trades between these prices trigger, in the order to run them. Each stays open until it runs. */
    public List<RestingOrder> takeTriggered(long lowestTrade, long highestTrade) {
        Queue<RestingOrder> buying = takeReached(Side.BUY, highestTrade);
        Queue<RestingOrder> selling = takeReached(Side.SELL, lowestTrade);
        var triggered = new ArrayList<RestingOrder>();
        while (!buying.isEmpty() && !selling.isEmpty()) {
            boolean buyIsOlder = buying.element().priority() < selling.element().priority();
            triggered.add(buyIsOlder ? buying.remove() : selling.remove());
        }
        triggered.addAll(buying);
        triggered.addAll(selling);
        return triggered;
    }

    private Queue<RestingOrder> takeReached(Side side, long price) {
        NavigableMap<Place, RestingOrder> waiting = waitingOn(side);
        var reached = new ArrayDeque<RestingOrder>(0);
        while (!waiting.isEmpty()
                && isReached(
                        side, waiting.firstEntry().getValue().instructions().stopPrice(), price)) {
            reached.add(waiting.pollFirstEntry().getValue());
        }
        return reached;
    }

    static boolean isReached(Side side, long stopPrice, long price) {
        return side == Side.BUY ? price >= stopPrice : price <= stopPrice;
    }

    private NavigableMap<Place, RestingOrder> waitingOn(Side side) {
        return side == Side.BUY ? buys : sells;
    }
}
