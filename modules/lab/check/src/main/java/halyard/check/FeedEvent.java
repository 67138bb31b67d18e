package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.Side;

/** One change to the public book. */
record FeedEvent(FeedEventCode kind, long orderId, Side side, long price, long quantity) {
    @Override
    public String toString() {
        return kind + " order " + orderId + " " + side + " " + quantity + " at " + price;
    }
}
