package halyard.fix;

import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.venue.Step;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What FIX reports of an order. The venue's events give all but its latest ID and its average price. */
final class Order {
    // Values of OrdStatus.
    static final char NEW = '0';
    static final char PARTLY_FILLED = '1';
    static final char FILLED = '2';
    static final char CANCELLED = '4';
    static final char REJECTED = '8';

    static final long UNKNOWN = -1;

    private static final int EXTRA_PLACES = 6;

    /** Of its NewOrderSingle. */
    final Name name;

    final long id;
    final Side side;
    /** The position at which it was first seen. */
    final long since;

    ClientId latestId;

    @Nullable
    TimeInForce timeInForce;

    OpenIds.@Nullable Entry<Order> byFirstId;

    /** Oldest first. */
    @Nullable
    ArrayDeque<OpenIds.Entry<Order>> byLaterIds;

    long price = UNKNOWN;
    long quantity = UNKNOWN;
    long filled;
    long open;
    char status = NEW;

    private long seenQuantity;
    private BigDecimal seenValue = BigDecimal.ZERO;

    Order(Name name, long id, Side side, long since) {
        this.name = name;
        this.id = id;
        this.side = side;
        this.since = since;
        latestId = name.id;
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

    void addFill(long fillPrice, long fillQuantity) {
        seenQuantity += fillQuantity;
        seenValue = seenValue.add(BigDecimal.valueOf(fillPrice).multiply(BigDecimal.valueOf(fillQuantity)));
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
