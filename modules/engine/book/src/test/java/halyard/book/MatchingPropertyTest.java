package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.BookChange;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.referencebook.ReferenceBooks;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MatchingPropertyTest {
    @Property(tries = 300)
    void everyResultAndFillIsTheReferenceBooks(@ForAll long seed) {
        var flow = new RandomFlow(seed);
        var books = new Books(seed);
        var reference = new ReferenceBooks();
        var recent = new Action[Books.PREFETCH_GROUP];
        for (int i = 0; i < 1500; i++) {
            if (seed % 2 == 0 && i % 25 == 24) {
                Setting setting = flow.nextSetting();
                books.rules().apply(setting);
                reference.set(setting);
            }
            Action action = flow.next();
            // Prefetching must be harmless for any actions, even those whose orders and levels have gone.
            recent[i % recent.length] = action;
            books.prefetch(recent, Math.min(i + 1, recent.length));
            assertThatBooksAgree(books, reference, action);
        }
        long resting = 0;
        for (int instrument = 1; instrument <= RandomFlow.INSTRUMENTS; instrument++) {
            resting += reference.orders(instrument, Side.BUY).size()
                    + reference.orders(instrument, Side.SELL).size();
        }
        assertThat(books.openOrderCount()).isEqualTo(resting);
    }

    /** The other flows seldom fill enough orders at once to reach {@link halyard.book.resting.SweepPrefetcher}. */
    @Property(tries = 30)
    void aLargeSweepFillsAsInTheReferenceBook(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        int levels = 1 << random.nextInt(12);
        var books = new Books(seed);
        var reference = new ReferenceBooks();
        var action = new Action();
        action.instrument = 1;
        for (int i = 1; i <= 9000; i++) {
            boolean sweeps = i % 3000 == 0;
            action.clientId.setText("o" + i);
            action.account = sweeps || random.nextInt(5000) == 0 ? 1 : 2;
            action.side = sweeps ? Side.BUY : Side.SELL;
            action.timeInForce = sweeps ? TimeInForce.IOC : TimeInForce.GTC;
            action.price = 1L + random.nextInt(sweeps ? 2 * levels : levels);
            action.quantity = 1L + random.nextInt(sweeps ? 10_000 : 3);
            assertThatBooksAgree(books, reference, action);
        }
    }

    @Test
    void theRandomFlowReachesEveryOutcomeAndChangeOfPlainOrders() {
        var flow = new RandomFlow(1);
        var books = new Books(1);
        var result = new Result();
        var seen = new HashSet<Object>();
        for (int i = 0; i < 5000; i++) {
            if (i % 25 == 24) {
                books.rules().apply(flow.nextSetting());
            }
            books.apply(flow.next(), result, fill -> {});
            seen.add(result.outcome);
            seen.add(result.change);
        }
        assertThat(seen)
                .containsAll(EnumSet.range(Outcome.RESTED, Outcome.REFUSED_PRICE_BAND))
                .contains((Object[]) BookChange.values());
    }

    private static void assertThatBooksAgree(Books books, ReferenceBooks reference, Action action) {
        var expected = new ArrayList<String>();
        var result = new Result();
        reference.apply(action, result, fill -> expected.add(Transcripts.of(fill)));
        expected.add(Transcripts.of(result));

        assertThat(Transcripts.apply(books, action)).as("%s", action).isEqualTo(expected);
        assertThat(books.sequence(action.instrument)).isEqualTo(result.sequence);
        assertThatLookupAgrees(books, action, result);
    }

    private static void assertThatLookupAgrees(Books books, Action action, Result result) {
        ClientId name = action.hasRef() ? action.refId : action.clientId;
        var order = new OpenOrder();
        boolean open = result.openQuantity > 0;
        assertThat(books.isOpen(action.account, action.instrument, name)).isEqualTo(open);
        assertThat(books.findOpen(action.account, action.instrument, name, order))
                .isEqualTo(open);
        if (open) {
            assertThat(List.of(order.clientId, order.orderId, order.openQuantity, order.filledQuantity))
                    .isEqualTo(List.of(name, result.orderId, result.openQuantity, result.filledQuantity));
        }
    }
}
