package halyard.engine.matcher;

import halyard.book.Books;
import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.TradedValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One pass over the history from its start, which adds up what the open orders did before there were trails. */
final class TrailSearch {
    private record Key(int instrument, long orderId) {}

    private static final class Past {
        final Key key;
        final int account;
        final ClientId firstId;
        final TradedValue value = new TradedValue();
        ClientId latestId;
        long filled;

        Past(Key key, OpenOrder order) {
            this.key = key;
            account = order.account;
            firstId = order.clientId.copy();
            latestId = firstId;
        }
    }

    private final int maxOrders;
    private final Map<Key, Past> pasts = new HashMap<>();
    private final ArrayDeque<Past> unsettled = new ArrayDeque<>();
    private final EventReader event = new EventReader();
    private final OpenOrder order = new OpenOrder();
    /** From here on an order's first amendment or fill is in its trail. */
    private boolean isPastEarlierEvents;

    private boolean leftSomeOut;

    /** Further orders are left to the next pass. */
    TrailSearch(int maxOrders) {
        this.maxOrders = maxOrders;
    }

    /** Takes the next whole blocks. */
    void read(DirectBuffer blocks, int length, Books books) {
        for (int block = 0; block < length; block += EventBlock.length(blocks, block)) {
            event.wrapBlock(blocks, block);
            while (event.next()) {
                if (event.kind == EventKind.ACTION) {
                    onAction(event.action, books);
                } else if (event.kind == EventKind.FILL) {
                    Action taker = event.action;
                    onFill(taker.account, taker.hasRef() ? taker.refId : taker.clientId, books);
                    onFill(event.fill.makerAccount, event.fill.makerId, books);
                }
            }
        }
    }

    void onEndOfEarlierEvents() {
        isPastEarlierEvents = true;
    }

    /** Looks at some of the orders, and returns an entry for each whose fills have all been read. */
    List<Control> settle(int budget, Books books) {
        var entries = new ArrayList<Control>();
        for (int left = isPastEarlierEvents ? Math.min(budget, unsettled.size()) : 0; left > 0; left--) {
            Past past = unsettled.remove();
            boolean isOpen = books.findOpen(past.account, past.key.instrument, past.firstId, order);
            if (isOpen && !order.trail.value.isKnown() && past.filled != order.filledQuantity) {
                unsettled.add(past);
                continue;
            }
            pasts.remove(past.key);
            if (isOpen) {
                entries.add(new Control.RestoreTrail(
                        past.account,
                        past.key.instrument,
                        past.firstId,
                        past.latestId,
                        past.filled,
                        past.value.highWord(),
                        past.value.lowWord()));
            }
        }
        return entries;
    }

    boolean isDone() {
        return isPastEarlierEvents && unsettled.isEmpty();
    }

    boolean hasLeftSomeOut() {
        return leftSomeOut;
    }

    private void onAction(Action action, Books books) {
        isPastEarlierEvents |= event.result.trail.exists;
        if (!isPastEarlierEvents
                && action.hasRef()
                && event.result.outcome == Outcome.RESTED
                && books.findOpen(action.account, action.instrument, action.refId, order)
                && order.trail.latestId.isEmpty()) {
            Past past = pastOfOrder();
            if (past != null) {
                past.latestId = action.clientId.copy();
            }
        }
    }

    private void onFill(int account, ClientId firstId, Books books) {
        if (books.findOpen(account, event.action.instrument, firstId, order) && !order.trail.value.isKnown()) {
            Past past = pastOfOrder();
            if (past != null) {
                past.filled += event.fill.quantity;
                past.value.add(event.fill.price, event.fill.quantity);
            }
        }
    }

    /** No place is freed while orders are taken on, so none is taken on after some of its events were passed over. */
    private @Nullable Past pastOfOrder() {
        var key = new Key(order.instrument, order.orderId);
        Past past = pasts.get(key);
        if (past == null && !isPastEarlierEvents && pasts.size() < maxOrders) {
            past = new Past(key, order);
            pasts.put(key, past);
            unsettled.add(past);
        }
        leftSomeOut |= past == null;
        return past;
    }
}
