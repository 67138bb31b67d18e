package halyard.book;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Fill;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.agrona.collections.LongArrayList;

/** Books with a short way to write actions. */
final class TestMarket {
    static final int NOT_FORESEEN = -1;

    final Books books;
    /** The makers of the last action. */
    final LongArrayList makerOrderIds = new LongArrayList();

    /** Of the last action too. */
    int fillsBeforeForesight;

    int instrument = 1;
    int session;
    /** Of new orders. */
    final OrderTerms terms = new OrderTerms();

    private final Action action = new Action();
    private final Result result = new Result();
    private final StepListener listener = new StepListener() {
        @Override
        public void onFill(Fill fill) {
            makerOrderIds.addLong(fill.makerOrderId);
        }

        @Override
        public void onForeseen(Action sweep, Result foreseen) {
            fillsBeforeForesight = makerOrderIds.size();
        }
    };

    TestMarket() {
        this(new Books(1));
    }

    TestMarket(Books books) {
        this.books = books;
    }

    Result sell(int account, String id, long price, long quantity) {
        action.side = Side.SELL;
        action.timeInForce = TimeInForce.GTC;
        return apply(ActionKind.NEW, account, id, price, quantity);
    }

    Result buy(int account, String id, long price, long quantity, TimeInForce timeInForce) {
        action.side = Side.BUY;
        action.timeInForce = timeInForce;
        return apply(ActionKind.NEW, account, id, price, quantity);
    }

    Result replace(int account, String ref, long price, long quantity) {
        action.refId.setText(ref);
        return apply(ActionKind.REPLACE, account, "r" + books.sequence(instrument), price, quantity);
    }

    private Result apply(ActionKind kind, int account, String id, long price, long quantity) {
        action.kind = kind;
        action.session = session;
        action.account = account;
        action.instrument = instrument;
        action.clientId.setText(id);
        action.price = price;
        action.quantity = quantity;
        action.setTerms(kind == ActionKind.NEW ? terms : OrderTerms.PLAIN);
        makerOrderIds.clear();
        fillsBeforeForesight = NOT_FORESEEN;
        books.apply(action, result, listener);
        return result;
    }
}
