package halyard.testbed;

import halyard.flow.FlowRow;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.orders.Action;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import java.util.ArrayDeque;

/** Piles of new orders, each spread evenly over its own stretch of time. Buyers and sellers are different accounts. */
final class ScriptedOrders implements FlowSource {
    private static final int ACCOUNTS = 1000;

    /** Orders whose limits rise by {@code step} from each to the next. */
    record Pile(
            long fromMicros,
            long toMicros,
            int instrument,
            Side side,
            long count,
            long lots,
            long price,
            long step,
            long stopPrice) {}

    private final ArrayDeque<Pile> piles = new ArrayDeque<>();
    private final OrderTerms terms = new OrderTerms();
    private final int firstAccount;
    private long ofPile;
    private long rows;

    ScriptedOrders(FlowScope scope) {
        firstAccount = scope.firstAccount();
    }

    /** In the order of their times. */
    void add(Pile pile) {
        piles.add(pile);
    }

    @Override
    public boolean next(FlowRow row) {
        Pile pile = piles.peek();
        if (pile == null) {
            return false;
        }
        row.line = ++rows;
        row.timeMicros = pile.fromMicros + (pile.toMicros - pile.fromMicros) * ofPile / pile.count;
        Action order = row.action;
        order.account = firstAccount + pile.side.ordinal() * ACCOUNTS + (int) (rows % ACCOUNTS);
        order.instrument = pile.instrument;
        order.clientId.setText("scripted-" + rows);
        order.side = pile.side;
        order.price = pile.price + pile.step * ofPile;
        order.quantity = pile.lots;
        terms.stopPrice = pile.stopPrice;
        order.setTerms(terms);
        if (++ofPile == pile.count) {
            ofPile = 0;
            piles.remove();
        }
        return true;
    }
}
