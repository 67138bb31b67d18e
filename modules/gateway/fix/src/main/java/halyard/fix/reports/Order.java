package halyard.fix.reports;

import halyard.fix.wire.Draft;
import halyard.fix.wire.Tag;
import halyard.gateway.orders.Name;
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
import org.jspecify.annotations.Nullable;

/** What FIX reports of an order, as one event or one query gives it. */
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

    /** Of its NewOrderSingle. */
    public final Name name;

    public final long id;
    public final Side side;

    /** Of its new, or of its last replace or reduce. What cancels it doesn't rename it. */
    ClientId latestId;

    @Nullable
    public TimeInForce timeInForce;

    /** Never changed in place. */
    public OrderTerms terms = OrderTerms.PLAIN;

    long price = UNKNOWN;
    long quantity = UNKNOWN;
    long filled;
    long open;
    public char status = NEW;

    /** Of its fills. */
    final TradedValue value = new TradedValue();

    Order(Name name, long id, Side side) {
        this.name = name;
        this.id = id;
        this.side = side;
        latestId = name.id;
    }

    /** The venue says no side, unless the order is open. */
    public static Order asQueried(Name name, Side side, OrderStatus status, OpenOrder state) {
        var order = new Order(name, state.orderId, status == OrderStatus.OPEN ? state.side : side);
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
        order.follow(state.trail);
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

    void setQuantities(long newFilled, long newOpen) {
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

    void follow(Trail trail) {
        value.set(trail.value);
        takeLatestId(trail);
    }

    void takeLatestId(Trail trail) {
        if (!trail.latestId.isEmpty()) {
            latestId = trail.latestId.copy();
        }
    }

    boolean hasAveragePrice() {
        return filled == 0 || value.isKnown();
    }

    /** 0 if it has none. */
    Draft putAveragePrice(Draft out, Step tick) {
        if (filled == 0 || !value.isKnown()) {
            return out.put(Tag.AVG_PX, 0);
        }
        if (value.fitsLong() && value.lowWord() % filled == 0) {
            return out.put(Tag.AVG_PX, tick, value.lowWord() / filled);
        }
        int places = tick.size().scale();
        BigDecimal average = new BigDecimal(value.toBigInteger())
                .multiply(tick.size())
                .divide(BigDecimal.valueOf(filled), places + EXTRA_PLACES, RoundingMode.HALF_EVEN)
                .stripTrailingZeros();
        return out.put(
                Tag.AVG_PX, average.setScale(Math.max(places, average.scale())).toPlainString());
    }
}
