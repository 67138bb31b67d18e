package halyard.book;

import static halyard.orders.Action.MARKET_PRICE;
import static halyard.orders.Action.MAX_QUANTITY;
import static halyard.orders.TimeInForce.FOK;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.book.memory.Slab;
import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.resting.RestingOrders;
import halyard.book.resting.Survey;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.referencebook.ReferenceBooks;
import halyard.referencebook.RestingOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillOrKillTest {
    private static final int DEPTH = 100_000;
    private static final int TAKERS = 2_000;
    private static final int MAKER = TAKERS + 1;
    private static final int STEPS_AN_ORDER = 4 * Survey.SHORT_WALK;

    private final RestingOrders resting = new RestingOrders(1, BookMemory.UNBOUNDED);
    private final TestMarket market = new TestMarket(new Books(resting));

    /** Every taker is another account, and before each the book changes at its front and in its middle. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void blockedOrdersDoNotWalkTheBookAgain(int ticksApart) {
        long last = restMakers(ticksApart);
        for (int account = 1; account <= TAKERS; account++) {
            market.sell(account, "own", last, 1);
        }
        market.sell(MAKER, "plenty", last, MAX_QUANTITY);
        for (int account = 1; account <= TAKERS; account++) {
            market.sell(account, "near", 1, 1);
            market.replace(account, "near", last, 1);
            market.replace(MAKER, "m" + (DEPTH / 2 + account), 2, 1);
            assertKilled(account, DEPTH + account);
        }
        assertThat(resting.walked()).isLessThan(3L * DEPTH + TAKERS * STEPS_AN_ORDER);
        assertThat(market.buy(TAKERS, "fits", last, DEPTH + TAKERS - 1, FOK).outcome)
                .isEqualTo(Outcome.TRADED);
    }

    @Test
    void norDoThoseThatLackQuantityInABookTooLargeForItsTotals() {
        restMakers(1);
        Book.countOrders(resting.book(1), 10_000_000);
        for (int account = 1; account <= TAKERS; account++) {
            assertKilled(account, DEPTH + 1);
        }
        assertThat(resting.walked()).isLessThan(3L * DEPTH + TAKERS * STEPS_AN_ORDER);
    }

    @Test
    void aSurveyBeginsOnlyAfterAWalkInVainAndEndsWhenNobodyAsks() {
        for (int i = 0; i < 1000; i++) {
            market.sell(i == 900 ? 1 : MAKER, "m" + i, 10, 1);
        }
        assertThat(market.buy(1, "fits", 10, 400, FOK).outcome).isEqualTo(Outcome.TRADED);
        assertThat(offersAreSurveyed()).isFalse();
        assertKilled(1, 501);
        assertKilled(1, 501);
        assertThat(offersAreSurveyed()).isTrue();
        for (int i = 0; i < 600 * Survey.IDLE_CHANGES_AN_ORDER; i++) {
            market.replace(MAKER, "m999", 11 + i % 2, 1);
        }
        assertThat(offersAreSurveyed()).isFalse();
    }

    /** Each order asks for just what is ahead of its obstacle, or one lot more. */
    @Property(tries = 40)
    void deepBooksThatKeepChangingAnswerAsAWalkDoes(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var books = new Books(seed);
        var reference = new ReferenceBooks();
        Side side = Side.values()[random.nextInt(2)];
        int prices = 1 << random.nextInt(11);
        int accounts = 8 << random.nextInt(8);
        var entered = new ArrayList<Action>();
        for (int i = 0; i < 12_000; i++) {
            var action = new Action();
            action.instrument = 1;
            action.clientId.setText("o" + i);
            action.account = random.nextInt(10) == 0 ? 1 + random.nextInt(accounts) : accounts + 1;
            action.side = side;
            action.price = 1L + random.nextInt(prices);
            action.quantity = 1L + random.nextInt(9);
            int choice = random.nextInt(100);
            Outcome due = null;
            if (choice < 8) {
                action.account = 1 + random.nextInt(accounts);
                action.side = side.opposite();
                action.timeInForce = choice == 0 ? TimeInForce.IOC : FOK;
                action.price = random.nextBoolean() ? MARKET_PRICE : action.price;
                long available = available(reference.orders(1, side), action);
                if (choice > 0) {
                    action.quantity = available + (available > 0 && random.nextInt(100) == 0 ? 0 : 1);
                    due = action.quantity > available ? Outcome.CANCELLED_UNFILLED : Outcome.TRADED;
                }
            } else if (choice < (i / 3000 % 2 == 0 ? 35 : 85) && !entered.isEmpty()) {
                int index = random.nextInt(entered.size());
                action.kind = ActionKind.values()[random.nextInt(1, 4)];
                Action order = action.kind == ActionKind.CANCEL ? entered.remove(index) : entered.get(index);
                action.account = order.account;
                action.refId.set(order.clientId);
            } else {
                entered.add(action);
            }
            var expected = new ArrayList<String>();
            var result = new Result();
            reference.apply(action, result, fill -> expected.add(Transcripts.of(fill)));
            expected.add(Transcripts.of(result));
            assertThat(Transcripts.apply(books, action)).as("%s", action).isEqualTo(expected);
            if (due != null) {
                assertThat(result.outcome).isEqualTo(due);
            }
        }
    }

    /** A taker that is wrongly refused leaves no trace, so here the survey is asked about both sides of every edge. */
    @Property(tries = 20)
    void aSurveyKnowsExactlyWhatIsAheadOfEachAccount(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var resting = new RestingOrders(seed, BookMemory.UNBOUNDED);
        var market = new TestMarket(new Books(resting));
        int prices = 1 << random.nextInt(11);
        int[] owners = random.ints(2000, 1, 4 << random.nextInt(9)).toArray();
        market.sell(MAKER, "first", 1, 1);
        long offers = Book.ladder(resting.book(1), Side.SELL);
        resting.surveys().begin(resting, resting.first(offers), Integer.MAX_VALUE);
        Survey survey =
                Objects.requireNonNull(resting.surveys().of(resting.table().at(resting.first(offers))));
        for (int i = 0; i < 12_000; i++) {
            int slot = random.nextInt(owners.length);
            long price = 1L + random.nextInt(prices);
            boolean shrinking = i / 3000 % 2 == 1;
            if (market.books.isOpen(owners[slot], 1, ClientId.of("o" + slot))) {
                market.replace(owners[slot], "o" + slot, price, shrinking ? 0 : 1 + random.nextInt(9));
            } else if (!shrinking) {
                market.sell(owners[slot], "o" + slot, price, 1L + random.nextInt(9));
            }
            int account = owners[random.nextInt(owners.length)];
            long ahead = 0;
            for (int order = resting.first(offers); order != Slab.NONE; ) {
                long at = resting.table().at(order);
                if (Order.account(at) == account || resting.rankOf(order) > price) {
                    break;
                }
                ahead += Order.openQuantity(at);
                order = resting.behind(at);
            }
            if (i > 500) {
                assertThat(survey.canFill(account, price, ahead)).isTrue();
                assertThat(survey.canFill(account, price, ahead + 1)).isFalse();
            }
        }
    }

    private static long available(List<RestingOrder> queue, Action taker) {
        return queue.stream()
                .takeWhile(maker -> maker.owner().account() != taker.account
                        && (taker.price == MARKET_PRICE
                                || (taker.side == Side.BUY
                                        ? maker.price() <= taker.price
                                        : maker.price() >= taker.price)))
                .mapToLong(RestingOrder::open)
                .sum();
    }

    private boolean offersAreSurveyed() {
        int first = resting.first(Book.ladder(resting.book(1), Side.SELL));
        return resting.surveys().of(resting.table().at(first)) != null;
    }

    private void assertKilled(int account, long quantity) {
        assertThat(market.buy(account, "k" + market.books.sequence(1), MARKET_PRICE, quantity, FOK).outcome)
                .isEqualTo(Outcome.CANCELLED_UNFILLED);
    }

    private long restMakers(int ticksApart) {
        for (int i = 0; i < DEPTH; i++) {
            market.sell(MAKER, "m" + i, 10 + (long) i * ticksApart, 1);
        }
        return 10 + (long) (DEPTH - 1) * ticksApart;
    }
}
