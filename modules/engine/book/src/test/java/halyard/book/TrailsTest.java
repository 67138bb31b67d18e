package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import halyard.book.resting.OrderFilter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Fill;
import halyard.orders.OpenOrder;
import halyard.orders.Result;
import halyard.orders.Side;
import java.math.BigInteger;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

/** Results and fills are read back from their encodings, as a gateway gets them. */
class TrailsTest {
    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    private final Fill lastFill = new Fill();
    private Books books = new Books(1);

    @Test
    void anOrdersEventsHaveItsLatestIdAndTheValueOfItsFillsThroughACheckpoint() {
        books.keepTrails();
        order(2, "offer", Side.SELL, 2, 9);
        order(1, "a", Side.BUY, 10, 10);
        order(2, "hit", Side.SELL, 3, 10);
        replace("b", 11);
        reload();

        order(2, "again", Side.SELL, 1, 11);
        Result replaced = replace("c", 12);

        assertThat(lastFill.makerTrail.latestId).hasToString("b");
        assertThat(lastFill.makerTrail.value.toBigInteger()).isEqualTo(2 * 9 + 3 * 10);
        assertThat(replaced.trail.latestId).hasToString("b");
        assertThat(replaced.value.toBigInteger()).isEqualTo(2 * 9 + 3 * 10 + 11);
    }

    @Test
    void theLargestValueIsExact() {
        books.keepTrails();
        order(2, "first", Side.SELL, Action.MAX_QUANTITY / 2, Action.MAX_PRICE);
        order(2, "second", Side.SELL, Action.MAX_QUANTITY / 2, Action.MAX_PRICE);

        Result taken = order(1, "a", Side.BUY, Action.MAX_QUANTITY, Action.MAX_PRICE);

        assertThat(taken.value.toBigInteger()).isEqualTo(BigInteger.TEN.pow(27));
    }

    @Test
    void aRestingOrderKeepsTheLongestIdsBesideTheLargestValue() {
        books.keepTrails();
        String first = "~".repeat(36);
        String latest = "}".repeat(36);
        order(1, first, Side.BUY, Action.MAX_QUANTITY, 1);
        Action replace = action(ActionKind.REPLACE, 1, latest, Side.BUY, Action.MAX_QUANTITY, Action.MAX_PRICE);
        replace.refId.setText(first);
        apply(replace);
        order(2, "most", Side.SELL, Action.MAX_QUANTITY - 1, 1);
        reload();

        order(2, "rest", Side.SELL, 1, 1);

        assertThat(lastFill.makerId).hasToString(first);
        assertThat(lastFill.makerFilledQuantity).isEqualTo(Action.MAX_QUANTITY);
        assertThat(lastFill.makerTrail.latestId).hasToString(latest);
        assertThat(lastFill.makerTrail.value.toBigInteger())
                .isEqualTo(BigInteger.TEN.pow(27).subtract(BigInteger.TEN.pow(15)));
    }

    @Test
    void earlierFormatsMakeNoTrailAndLeaveTheValueUnknown() {
        order(1, "a", Side.BUY, 10, 10);
        order(2, "hit", Side.SELL, 3, 10);
        assertThat(replace("b", 11).trail.exists).isFalse();

        books.keepTrails();
        replace("c", 12);
        order(2, "again", Side.SELL, 1, 12);

        assertThat(lastFill.makerTrail.latestId).hasToString("c");
        assertThat(lastFill.makerTrail.value.isKnown()).isFalse();
    }

    @Test
    void aReduceAndACancelDescribeTheirOrderFromFormat6() {
        order(1, "a", Side.BUY, 10, 77);
        order(2, "hit", Side.SELL, 3, 77);
        assertThat(amend(ActionKind.REDUCE, "earlier").orderPrice).isZero();

        books.describeOrders();
        Result reduced = amend(ActionKind.REDUCE, "b");
        Result cancelled = amend(ActionKind.CANCEL, "c");

        assertThat(List.of(reduced, cancelled))
                .extracting("change", "orderPrice", "openQuantity", "cancelledQuantity", "filledQuantity")
                .containsExactly(
                        tuple(BookChange.RESIZED, 77L, 5L, 0L, 3L), tuple(BookChange.REMOVED, 77L, 0L, 5L, 3L));
    }

    private Result amend(ActionKind kind, String id) {
        Action amendment = action(kind, 1, id, Side.BUY, 1, 0);
        amendment.refId.setText("a");
        return apply(amendment);
    }

    private void reload() {
        var loader = new BooksLoader(2);
        var copy = new OpenOrder();
        books.forEachSequence(loader::sequence);
        books.view(OrderFilter.ALL, order -> {
                    order.write(writer());
                    copy.read(reader());
                    loader.order(copy);
                })
                .advance(Integer.MAX_VALUE);
        books = loader.finish();
        books.keepTrails();
    }

    private Result order(int account, String id, Side side, long quantity, long price) {
        return apply(action(ActionKind.NEW, account, id, side, quantity, price));
    }

    private Result replace(String id, long price) {
        Action replace = action(ActionKind.REPLACE, 1, id, Side.BUY, 10, price);
        replace.refId.setText("a");
        return apply(replace);
    }

    private static Action action(ActionKind kind, int account, String id, Side side, long quantity, long price) {
        var action = new Action();
        action.kind = kind;
        action.account = account;
        action.instrument = 1;
        action.clientId.setText(id);
        action.side = side;
        action.quantity = quantity;
        action.price = price;
        return action;
    }

    private Result apply(Action action) {
        var result = new Result();
        books.apply(action, result, fill -> {
            fill.write(writer());
            lastFill.read(reader());
        });
        result.write(writer());
        var copy = new Result();
        copy.read(reader());
        return copy;
    }

    private ByteWriter writer() {
        return new ByteWriter().wrap(bytes, 0);
    }

    private ByteReader reader() {
        return new ByteReader().wrap(bytes, 0, bytes.capacity());
    }
}
