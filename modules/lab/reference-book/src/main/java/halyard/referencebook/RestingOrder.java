package halyard.referencebook;

import halyard.orders.ClientId;
import halyard.orders.Side;

/**
 * An order at one moment.
 *
 * @param id the sequence number of the new that made it
 * @param priority the sequence number at which it joined its price level
 */
public record RestingOrder(
        long id, long priority, Owner owner, Side side, boolean postOnly, long price, long open, long filled) {
    /** Whose an order is, and what they call it. */
    public record Owner(int account, int session, ClientId name) {}

    public RestingOrder withOpen(long quantity) {
        return new RestingOrder(id, priority, owner, side, postOnly, price, quantity, filled);
    }

    public RestingOrder afterFill(long quantity) {
        return new RestingOrder(id, priority, owner, side, postOnly, price, open - quantity, filled + quantity);
    }

    public RestingOrder movedTo(long newPriority, long newPrice, long quantity) {
        return new RestingOrder(id, newPriority, owner, side, postOnly, newPrice, quantity, filled);
    }

    /** Whether this order's price reaches that of one on the other side. */
    public boolean crosses(RestingOrder other) {
        return side == Side.BUY ? price >= other.price : price <= other.price;
    }
}
