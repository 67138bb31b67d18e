package halyard.gateway.feed;

import halyard.gateway.reports.FeedUpdate;
import halyard.orders.OpenOrder;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** One instrument's visible orders, as the feed builds them. */
public final class PublicBook {
    // An order's words.
    static final int ID = 0;
    static final int PRICE = 1;
    static final int QUANTITY = 2;
    static final int PRIORITY_AND_SIDE = 3;
    static final int WORDS = 4;

    private static final int ABSENT = -1;

    /** All the orders at one price on one side. */
    public record Level(long price, long quantity, int orders) {}

    private static final class Total {
        long quantity;
        int orders;
    }

    private final Long2LongHashMap offsetsById = new Long2LongHashMap(ABSENT);
    /** Without holes, so that a snapshot is one copy. */
    private long[] orders = new long[4 * WORDS];
    /** By side, best first. They are kept only once somebody has asked. */
    private @Nullable List<NavigableMap<Long, Total>> levels;

    public int size() {
        return offsetsById.size();
    }

    public void add(OpenOrder order) {
        add(order.orderId, order.side, order.price, order.openQuantity, order.priority);
    }

    public void apply(FeedUpdate update) {
        for (int i = 0; i < update.eventCount(); i++) {
            FeedUpdate.Kind kind = update.kind(i);
            if (kind == FeedUpdate.Kind.ADD) {
                add(update.orderId(i), update.side(i), update.price(i), update.quantity(i), update.priority(i));
                continue;
            }
            int at = (int) offsetsById.get(update.orderId(i));
            if (at == ABSENT) {
                throw new IllegalStateException("the feed of instrument " + update.instrument() + " names order "
                        + update.orderId(i) + ", which is not in its book");
            }
            resize(at, kind == FeedUpdate.Kind.TRADE ? orders[at + QUANTITY] - update.quantity(i) : update.quantity(i));
        }
    }

    public List<Level> bestLevels(Side side, int count) {
        var best = new ArrayList<Level>();
        var totals = keptLevels().get(side.ordinal()).entrySet().iterator();
        while (best.size() < count && totals.hasNext()) {
            var level = totals.next();
            best.add(new Level(level.getKey(), level.getValue().quantity, level.getValue().orders));
        }
        return best;
    }

    void forgetLevels() {
        levels = null;
    }

    long[] copyOrders() {
        return Arrays.copyOf(orders, size() * WORDS);
    }

    private List<NavigableMap<Long, Total>> keptLevels() {
        if (levels == null) {
            levels = List.of(new TreeMap<>(Comparator.reverseOrder()), new TreeMap<>());
            for (int at = 0; at < size() * WORDS; at += WORDS) {
                count(at, orders[at + QUANTITY], 1);
            }
        }
        return levels;
    }

    private void add(long orderId, Side side, long price, long quantity, long priority) {
        int at = size() * WORDS;
        if (at == orders.length) {
            orders = Arrays.copyOf(orders, 2 * at);
        }
        orders[at + ID] = orderId;
        orders[at + PRICE] = price;
        orders[at + QUANTITY] = quantity;
        orders[at + PRIORITY_AND_SIDE] = priority << 1 | side.ordinal();
        offsetsById.put(orderId, at);
        count(at, quantity, 1);
    }

    private void resize(int at, long quantity) {
        count(at, quantity - orders[at + QUANTITY], quantity == 0 ? -1 : 0);
        orders[at + QUANTITY] = quantity;
        if (quantity == 0) {
            remove(at);
        }
    }

    private void remove(int at) {
        offsetsById.remove(orders[at + ID]);
        int last = size() * WORDS;
        if (at != last) {
            System.arraycopy(orders, last, orders, at, WORDS);
            offsetsById.put(orders[at + ID], at);
        }
        if (orders.length > 8 * last + 256 * WORDS) {
            orders = Arrays.copyOf(orders, orders.length / 2);
            offsetsById.compact();
        }
    }

    private void count(int at, long quantity, int orderCount) {
        if (levels != null) {
            NavigableMap<Long, Total> side = levels.get((int) orders[at + PRIORITY_AND_SIDE] & 1);
            Total total = side.computeIfAbsent(orders[at + PRICE], absent -> new Total());
            total.quantity += quantity;
            total.orders += orderCount;
            if (total.orders == 0) {
                side.remove(orders[at + PRICE]);
            }
        }
    }
}
