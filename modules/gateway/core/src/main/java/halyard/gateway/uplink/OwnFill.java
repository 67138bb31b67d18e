package halyard.gateway.uplink;

import halyard.orders.ClientId;
import halyard.orders.Side;

/** What a trade means to one of its two parties. Mutable and reused. */
public final class OwnFill {
    public boolean maker;
    public int session;
    public int account;
    public long orderId;
    public Side side = Side.BUY;
    /** The ID of the order's new. */
    public ClientId orderName = new ClientId();
    /** What the order had left to fill just after the trade. */
    public long openQuantity;

    /** What it had filled in its whole life by then. A bust has neither quantity. */
    public long filledQuantity;
    /** Among the fills of the action that caused it, from 0. */
    public int index;

    public long reportNumber;

    public OwnFill copy() {
        var copy = new OwnFill();
        copy.maker = maker;
        copy.session = session;
        copy.account = account;
        copy.orderId = orderId;
        copy.side = side;
        copy.orderName = orderName.copy();
        copy.openQuantity = openQuantity;
        copy.filledQuantity = filledQuantity;
        copy.index = index;
        copy.reportNumber = reportNumber;
        return copy;
    }
}
