package halyard.orders;

import static halyard.orders.ByteWriter.putVarLong;

/**
 * What an event or a listing tells of an order beyond a plain one's fields. They exist if the order has terms, trades in an uncross, or gets
 * a priority other than its step's sequence number. Only the order's own firm may see them. Mutable and reused.
 */
public final class OrderDetails {
    public static final int MAX_ENCODED_LENGTH = OrderTerms.MAX_ENCODED_LENGTH + 32;

    public boolean exists;

    /** A stop loses its stop price when it is triggered. */
    public final OrderTerms terms = new OrderTerms();

    /** Its own limit, or {@link Action#MARKET_PRICE}. */
    public long price;

    /** See {@link OpenOrder#priority}. It is 0 if the order is not open. */
    public long priority;

    /** The part of its open quantity that an iceberg doesn't show. */
    public long reserve;

    /** What the public book had of it just before the event. */
    public long shownBefore;

    public void set(OrderDetails other) {
        if (!other.exists) {
            clear();
            return;
        }
        exists = true;
        terms.set(other.terms);
        price = other.price;
        priority = other.priority;
        reserve = other.reserve;
        shownBefore = other.shownBefore;
    }

    public void clear() {
        if (exists) {
            exists = false;
            terms.clear();
            price = 0;
            priority = 0;
            reserve = 0;
            shownBefore = 0;
        }
    }

    /** What the public book has of an order with so much open: nothing of a parked stop or of a market order in a call. */
    public long shownOf(long openQuantity) {
        return exists && (terms.hasStop() || price == Action.MARKET_PRICE) ? 0 : openQuantity - reserve;
    }

    /** They must exist. */
    void write(ByteWriter out) {
        byte[] base = out.base();
        long at = putVarLong(base, terms.put(base, out.open()), price);
        at = putVarLong(base, at, priority);
        at = putVarLong(base, at, reserve);
        out.close(putVarLong(base, at, shownBefore));
    }

    void read(ByteReader in) {
        exists = true;
        terms.read(in);
        price = in.readVarLong();
        priority = in.readVarLong();
        reserve = in.readVarLong();
        shownBefore = in.readVarLong();
    }
}
