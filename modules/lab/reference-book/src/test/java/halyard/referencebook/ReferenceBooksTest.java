package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** Each rule, with the expected outcomes worked out from the rules' text. */
class ReferenceBooksTest {
    private final ReferenceBooks books = new ReferenceBooks();

    @Test
    void priceThenTimeAtTheRestingOrdersPrice() {
        place(1, "a", Side.SELL, 101, 10, TimeInForce.GTC);
        place(2, "b", Side.SELL, 100, 10, TimeInForce.GTC);
        place(3, "c", Side.SELL, 100, 10, TimeInForce.GTC);
        assertThat(place(4, "d", Side.BUY, 105, 35, TimeInForce.GTC))
                .isEqualTo("RESTED ADDED order 4 open 5 filled 30 [b 10@100, c 10@100, a 10@101]");
    }

    @Test
    void marketAndIocOrdersNeverRest() {
        place(1, "a", Side.BUY, 100, 10, TimeInForce.GTC);
        assertThat(place(2, "b", Side.SELL, 100, 4, TimeInForce.IOC))
                .isEqualTo("TRADED NONE order 2 open 0 filled 4 [a 4@100]");
        assertThat(place(2, "c", Side.SELL, Action.MARKET_PRICE, 9, TimeInForce.GTC))
                .isEqualTo("CANCELLED_UNFILLED NONE order 3 open 0 filled 6 [a 6@100]");
        assertThat(books.orders(1, Side.SELL)).isEmpty();
    }

    @Test
    void anAccountsOwnOrderStopsItAndStays() {
        place(1, "a", Side.SELL, 100, 10, TimeInForce.GTC);
        place(2, "own", Side.SELL, 100, 10, TimeInForce.GTC);
        place(3, "c", Side.SELL, 100, 10, TimeInForce.GTC);
        assertThat(place(2, "d", Side.BUY, 100, 11, TimeInForce.FOK))
                .isEqualTo("CANCELLED_UNFILLED NONE order 4 open 0 filled 0 []");
        assertThat(place(2, "e", Side.BUY, 100, 11, TimeInForce.GTC))
                .isEqualTo("CANCELLED_SELF_TRADE NONE order 5 open 0 filled 10 [a 10@100]");
        assertThat(books.orders(1, Side.SELL)).extracting(RestingOrder::id).containsExactly(2L, 3L);
    }

    @Test
    void aPostOrderOrItsReplaceIsRefusedIfItWouldCross() {
        place(1, "a", Side.SELL, 100, 10, TimeInForce.GTC);
        assertThat(place(1, "b", Side.BUY, 100, 5, TimeInForce.POST))
                .isEqualTo("REFUSED_WOULD_CROSS NONE order 2 open 0 filled 0 []");
        place(2, "c", Side.BUY, 99, 5, TimeInForce.POST);
        assertThat(amend(ActionKind.REPLACE, 2, "c", 100, 7))
                .isEqualTo("REFUSED_WOULD_CROSS NONE order 3 open 5 filled 0 []");
        assertThat(books.orders(1, Side.BUY)).extracting(RestingOrder::price).containsExactly(99L);
    }

    @Test
    void onlyShrinkingKeepsPriority() {
        place(1, "a", Side.SELL, 100, 10, TimeInForce.GTC);
        place(2, "b", Side.SELL, 100, 10, TimeInForce.GTC);
        assertThat(amend(ActionKind.REDUCE, 1, "a", 0, 2)).isEqualTo("RESTED RESIZED order 1 open 8 filled 0 []");
        assertThat(amend(ActionKind.REPLACE, 1, "a", 100, 8)).isEqualTo("RESTED RESIZED order 1 open 8 filled 0 []");
        assertThat(books.orders(1, Side.SELL)).extracting(RestingOrder::id).containsExactly(1L, 2L);
        assertThat(amend(ActionKind.REPLACE, 1, "a", 100, 9)).isEqualTo("RESTED MOVED order 1 open 9 filled 0 []");
        assertThat(books.orders(1, Side.SELL)).extracting(RestingOrder::id).containsExactly(2L, 1L);
        assertThat(amend(ActionKind.REDUCE, 1, "a", 0, 50)).isEqualTo("CANCELLED REMOVED order 1 open 0 filled 0 []");
    }

    @Test
    void aReplaceCountsWhatHasFilledAndMayTrade() {
        place(1, "a", Side.SELL, 100, 4, TimeInForce.GTC);
        place(2, "b", Side.BUY, 100, 10, TimeInForce.GTC);
        place(1, "c", Side.SELL, 102, 9, TimeInForce.GTC);
        assertThat(amend(ActionKind.REPLACE, 2, "b", 102, 7))
                .isEqualTo("TRADED REMOVED order 2 open 0 filled 7 [c 3@102]");
        assertThat(amend(ActionKind.REPLACE, 1, "c", 102, 3)).isEqualTo("CANCELLED REMOVED order 3 open 0 filled 3 []");
    }

    @Test
    void onlyItsOwnAccountCanNameAnOrderAndOnlyWhileItIsOpen() {
        place(1, "a", Side.SELL, 100, 4, TimeInForce.GTC);
        assertThat(amend(ActionKind.REDUCE, 2, "a", 0, 1))
                .isEqualTo("REFUSED_NO_OPEN_ORDER NONE order 0 open 0 filled 0 []");
        assertThat(amend(ActionKind.CANCEL, 1, "a", 0, 0)).isEqualTo("CANCELLED REMOVED order 1 open 0 filled 0 []");
        assertThat(amend(ActionKind.CANCEL, 1, "a", 0, 0))
                .isEqualTo("REFUSED_NO_OPEN_ORDER NONE order 0 open 0 filled 0 []");
    }

    @Test
    void aReservationCancelsTheOrderOnArrival() {
        Action action = action(ActionKind.CANCEL, 1, "c", 100, 5);
        action.refId.setText("late");
        action.reservation = true;
        assertThat(apply(action)).isEqualTo("RESERVED NONE order 0 open 0 filled 0 []");
        action.kind = ActionKind.NEW;
        action.clientId.setText("late");
        assertThat(apply(action)).isEqualTo("CANCELLED_ON_ARRIVAL NONE order 2 open 0 filled 0 []");
    }

    private String place(int account, String id, Side side, long price, long quantity, TimeInForce timeInForce) {
        Action action = action(ActionKind.NEW, account, id, price, quantity);
        action.side = side;
        action.timeInForce = timeInForce;
        return apply(action);
    }

    private String amend(ActionKind kind, int account, String ref, long price, long quantity) {
        Action action = action(kind, account, "amendment", price, quantity);
        action.refId.setText(ref);
        return apply(action);
    }

    private static Action action(ActionKind kind, int account, String id, long price, long quantity) {
        var action = new Action();
        action.kind = kind;
        action.account = account;
        action.instrument = 1;
        action.clientId.setText(id);
        action.price = price;
        action.quantity = quantity;
        return action;
    }

    private String apply(Action action) {
        var result = new Result();
        var fills = new ArrayList<String>();
        books.apply(action, result, fill -> fills.add(fill.makerId + " " + fill.quantity + "@" + fill.price));
        assertThat(result.fillCount).isEqualTo(fills.size());
        return result.outcome + " " + result.change + " order " + result.orderId + " open " + result.openQuantity
                + " filled " + result.filledQuantity + " " + fills;
    }
}
