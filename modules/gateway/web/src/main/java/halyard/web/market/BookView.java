package halyard.web.market;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.queries.ViewPart;
import halyard.gateway.core.streams.FeedUpdate;
import halyard.orders.OpenOrder;
import halyard.orders.Side;
import halyard.runtime.SharedBudget;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One instrument's price levels. */
final class BookView extends FeedView {
    /** Also keeps a level's quantity, at 10^12 lots an order, within a long. */
    static final int MAX_ORDERS_IN_ALL_BOOKS = 1_000_000;

    private static final class Level {
        long quantity;
        int orders;
    }

    private record Order(Side side, long price, long quantity) {}

    private final Instrument instrument;
    private final SharedBudget.Part budget;
    private final NavigableMap<Long, Level> bids = new TreeMap<>(Comparator.reverseOrder());
    private final NavigableMap<Long, Level> asks = new TreeMap<>();
    private Long2ObjectHashMap<Order> orders = new Long2ObjectHashMap<>();
    private long position;
    private long sequence;
    private boolean whole;

    BookView(GatewayCore core, Instrument instrument, int shard, SharedBudget.Part budget, Runnable onClosed) {
        super(core, shard, onClosed);
        this.instrument = instrument;
        this.budget = budget;
        session.subscribe(0, new int[] {instrument.id()}, List.of(), true);
    }

    JsonOut describe(int levels) {
        JsonOut out = JsonOut.of("depth")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("position", position())
                .wide("sequence", sequence);
        describe(out.array("bids"), bids, levels);
        describe(out.array("asks"), asks, levels);
        return out;
    }

    @Override
    long position() {
        return Math.max(position, super.position());
    }

    @Override
    boolean isWhole() {
        return whole;
    }

    @Override
    void clear() {
        budget.add(-orders.size());
        orders = new Long2ObjectHashMap<>();
        bids.clear();
        asks.clear();
        sequence = 0;
    }

    @Override
    public void onSnapshot(ViewPart part) {
        if (part.shard != shard) {
            return;
        }
        if (part.first) {
            clear();
        }
        for (int i = 0; i < part.sequences.size(); i++) {
            sequence = part.sequences.instrument(i) == instrument.id() ? part.sequences.sequence(i) : sequence;
        }
        for (int i = 0; i < part.orderCount; i++) {
            OpenOrder order = part.order(i);
            add(order.orderId, order.side, order.price, order.openQuantity);
        }
        position = part.position;
        whole = part.last;
        answerWaiting();
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        for (int i = 0; i < update.eventCount; i++) {
            apply(update.event(i));
        }
        position = update.position;
        sequence = update.sequence;
        whole = update.last;
        answerWaiting();
    }

    private void apply(FeedUpdate.Event event) {
        Order before = remove(event.orderId);
        if (event.kind == FeedUpdate.Kind.ADD) {
            add(event.orderId, event.side, event.price, event.quantity);
        } else if (before != null && event.kind != FeedUpdate.Kind.REMOVE) {
            long left = event.kind == FeedUpdate.Kind.TRADE ? before.quantity - event.quantity : event.quantity;
            add(event.orderId, before.side, before.price, left);
        }
    }

    private void add(long orderId, Side side, long price, long quantity) {
        if (budget.free() <= 0) {
            giveUp();
        }
        if (quantity > 0 && !hasGivenUp()) {
            budget.add(1);
            orders.put(orderId, new Order(side, price, quantity));
            Level level = levelsOf(side).computeIfAbsent(price, absent -> new Level());
            level.quantity += quantity;
            level.orders++;
        }
    }

    private @Nullable Order remove(long orderId) {
        Order order = orders.remove(orderId);
        if (order != null) {
            budget.add(-1);
            levelsOf(order.side).computeIfPresent(order.price, (price, level) -> {
                level.quantity -= order.quantity;
                return --level.orders == 0 ? null : level;
            });
        }
        return order;
    }

    private NavigableMap<Long, Level> levelsOf(Side side) {
        return side == Side.BUY ? bids : asks;
    }

    private void describe(JsonOut out, NavigableMap<Long, Level> levels, int count) {
        var best = levels.entrySet().iterator();
        for (int i = 0; i < count && best.hasNext(); i++) {
            var level = best.next();
            out.object()
                    .decimal("price", instrument.tick(), level.getKey())
                    .decimal("quantity", instrument.lot(), level.getValue().quantity)
                    .integer("orders", level.getValue().orders)
                    .end();
        }
        out.end();
    }
}
