package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;

/** Makes a tenth of the orders that rest stop-limits or icebergs, half and half. */
final class StopsAndIcebergs implements Overlay {
    private static final int STOP_REACH_TICKS = 5;
    private static final int PEAKS = 5;

    private final SplittableRandom random;
    private final OrderTerms terms = new OrderTerms();

    StopsAndIcebergs(SplittableRandom random) {
        this.random = random;
    }

    @Override
    public boolean takes(FlowRow row) {
        return false;
    }

    @Override
    public void onTrading(FlowRow row) {
        Action order = row.action;
        if (order.kind != ActionKind.NEW || order.timeInForce != TimeInForce.GTC || random.nextInt(10) > 0) {
            return;
        }
        terms.clear();
        if (random.nextBoolean()) {
            terms.peak = 1 + order.quantity / PEAKS;
        } else {
            // As far beyond the mid as its limit was behind it.
            terms.stopPrice = 2 * Market.mid(order.instrument, row.timeMicros) - order.price;
            order.price = terms.stopPrice + (order.side == Side.BUY ? STOP_REACH_TICKS : -STOP_REACH_TICKS);
        }
        order.setTerms(terms);
    }
}
