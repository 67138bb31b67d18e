package halyard.fix.reports;

import halyard.fix.orders.OpenIds;
import halyard.gateway.core.orders.Name;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradedValue;
import halyard.orders.Trail;
import halyard.venue.Step;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What FIX reports of an order. Where its events have no {@link Trail}, its latest ID and average price come from those seen. */
public final class Order {
    // Values of OrdStatus.
    static final char NEW = '0';
    static final char PARTLY_FILLED = '1';
    static final char FILLED = '2';
    static final char CANCELLED = '4';
    public static final char REJECTED = '8';
    static final char CALCULATED = 'B';
    static final char EXPIRED = 'C';

    static final long UNKNOWN = -1;

    private static final int EXTRA_PLACES = 6;
    private static final int MAX_KEPT_VALUES = 8;

    /** Of its NewOrderSingle. */
    public final Name name;

    public final long id;
    public final Side side;
    /** The position at which it was first seen. */
    final long since;

    /** Of its new, or of its last replace or reduce. What cancels it doesn't rename it. */
    ClientId latestId;

    @Nullable
    public TimeInForce timeInForce;

    /** Never changed in place. */
    public OrderTerms terms = OrderTerms.PLAIN;

    OpenIds.@Nullable Entry<Order> byFirstId;

    /** Oldest first. */
    @Nullable
    ArrayDeque<OpenIds.Entry<Order>> byLaterIds;

    long price = UNKNOWN;
    long quantity = UNKNOWN;
    long filled;
    long open;
    public char status = NEW;
    /** It was amended before the logon, perhaps more than once. */
    boolean mayLackIds;
    /** Its quantities are those at the logon, which the reports may not have reached. */
    boolean isInherited;

    private long seenQuantity;
    private BigDecimal seenValue = BigDecimal.ZERO;
    /** By the quantity filled. */
    private @Nullable TreeMap<Long, BigDecimal> valuesAtAmendments;

    Order(Name name, long id, Side side, long since) {
        this.name = name;
        this.id = id;
        this.side = side;
        this.since = since;
        latestId = name.id;
    }

    /** The venue says no side, unless the order is open. */
    public static Order asQueried(Name name, Side side, OrderStatus status, OpenOrder state, long position) {
        var order = new Order(name, state.orderId, status == OrderStatus.OPEN ? state.side : side, position);
        switch (status) {
            case OPEN -> {
                order.price = state.price;
                order.takeTerms(state.details.terms);
                order.setQuantities(state.filledQuantity, state.openQuantity);
            }
            case FILLED -> order.setQuantities(state.filledQuantity, 0);
            case CANCELLED -> order.end(state.hasExpired ? EXPIRED : CANCELLED, state.filledQuantity);
            default -> order.end(REJECTED, 0);
        }
        if (state.cancelledQuantity != OpenOrder.UNDESCRIBED) {
            order.price = state.price;
            order.quantity = order.filled + state.cancelledQuantity;
        }
        order.takeValue(state.trail.value, order.filled);
        if (!state.trail.latestId.isEmpty()) {
            order.latestId = state.trail.latestId.copy();
        }
        return order;
    }

    void takeTerms(OrderTerms latest) {
        if (latest.isPlain()) {
            terms = OrderTerms.PLAIN;
        } else {
            terms = new OrderTerms();
            terms.set(latest);
        }
    }

    /** What it has open stays. */
    void undoFill(long fillPrice, long fillQuantity) {
        addFill(fillPrice, -fillQuantity);
        filled -= fillQuantity;
        quantity = quantity == UNKNOWN ? UNKNOWN : quantity - fillQuantity;
        status = open > 0 && filled == 0 ? NEW : status;
    }

    void setQuantities(long newFilled, long newOpen) {
        isInherited = false;
        filled = newFilled;
        open = newOpen;
        quantity = filled + open;
        status = open == 0 ? FILLED : (filled == 0 ? NEW : PARTLY_FILLED);
    }

    void end(char how, long finalFilled) {
        status = how;
        filled = finalFilled;
        open = 0;
    }

    /** For the trail of an event, before which the order had filled so much. */
    void follow(Trail trail, long filledBefore) {
        if (!trail.latestId.isEmpty() && !trail.latestId.equals(latestId)) {
            // Another session has amended it since it was last seen.
            latestId = trail.latestId.copy();
            price = UNKNOWN;
            quantity = UNKNOWN;
        }
        takeValue(trail.value, filledBefore);
    }

    boolean knowsValue() {
        return seenQuantity == filled;
    }

    /** Of its first {@code total} lots. */
    boolean knowsValueOf(long total) {
        return total == 0 || total == seenQuantity;
    }

    /** Even for the quantity that it has seen, since a bust and a fill may have come between. */
    private void takeValue(TradedValue value, long total) {
        if (value.isKnown()) {
            seenQuantity = total;
            seenValue = total == 0 ? BigDecimal.ZERO : new BigDecimal(value.toBigInteger());
        }
    }

    void addFill(long fillPrice, long fillQuantity) {
        seenQuantity += fillQuantity;
        seenValue = seenValue.add(BigDecimal.valueOf(fillPrice).multiply(BigDecimal.valueOf(fillQuantity)));
    }

    /** Keeps what its fills have come to, for a repeat of the amendment that it has just had. */
    void onAmended() {
        if (seenQuantity > 0 && seenQuantity == filled) {
            valuesAtAmendments = valuesAtAmendments == null ? new TreeMap<>() : valuesAtAmendments;
            valuesAtAmendments.put(seenQuantity, seenValue);
            if (valuesAtAmendments.size() > MAX_KEPT_VALUES) {
                valuesAtAmendments.pollFirstEntry();
            }
        }
    }

    /** Takes the value of its first {@code total} lots from another view of the same order, if that one has it. */
    void takeFillsFrom(Order other, long total) {
        BigDecimal kept = other.valuesAtAmendments == null ? null : other.valuesAtAmendments.get(total);
        BigDecimal value = other.seenQuantity == total && other.filled == total ? other.seenValue : kept;
        if (value != null) {
            seenQuantity = total;
            seenValue = value;
        }
    }

    /** Of the first {@code total} lots. 0 unless they are exactly the fills that were seen. */
    String averagePrice(long total, Step tick) {
        if (total == 0 || total != seenQuantity) {
            return "0";
        }
        int places = tick.size().scale();
        BigDecimal average = seenValue
                .multiply(tick.size())
                .divide(BigDecimal.valueOf(total), places + EXTRA_PLACES, RoundingMode.HALF_EVEN)
                .stripTrailingZeros();
        return average.setScale(Math.max(places, average.scale())).toPlainString();
    }
}
