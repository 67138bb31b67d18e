package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.orders.Action;
import halyard.orders.OpenOrder;
import halyard.orders.SessionKey;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OrderViewTest {
    private record Watch(OrderView view, List<String> delivered, List<String> expected) {}

    @Property(tries = 150)
    void overlappingViewsEachShowTheirOwnMoment(@ForAll long seed) {
        var random = new SplittableRandom(~seed);
        var flow = new RandomFlow(seed);
        var books = new Books(seed);
        var history = new ArrayList<Action>();
        var watches = new ArrayList<Watch>();
        for (int i = 0; i < 1500 || !watches.isEmpty(); i++) {
            history.add(flow.next());
            Transcripts.apply(books, history.get(i));
            if (i < 1500 && random.nextInt(40) == 0) {
                watches.add(watch(books, history, random));
            }
            for (Watch watch : List.copyOf(watches)) {
                if (watch.view().advance(random.nextInt(3))) {
                    assertThat(watch.delivered().stream().sorted().toList()).isEqualTo(watch.expected());
                    watches.remove(watch);
                }
            }
        }
    }

    @Property(tries = 150)
    void soDoViewsOfAFewSessionsAmongMany(@ForAll long seed) {
        var random = new SplittableRandom(~seed);
        var flow = new RandomFlow(seed);
        var books = new Books(seed);
        var watches = new ArrayList<Watch>();
        for (int i = 0; i < 1500 || !watches.isEmpty(); i++) {
            Action action = flow.next();
            action.session = SessionKey.of(1, 1 + random.nextInt(24));
            Transcripts.apply(books, action);
            if (i < 1500 && random.nextInt(20) == 0) {
                watches.add(watchSessions(books, random));
            }
            for (Watch watch : List.copyOf(watches)) {
                if (watch.view().advance(random.nextInt(30) == 0 ? 1 : 0)) {
                    assertThat(watch.delivered().stream().sorted().toList()).isEqualTo(watch.expected());
                    watches.remove(watch);
                }
            }
        }
    }

    @Test
    void aTourOfASessionPassesAnOrderThatItsReplaceEnds() {
        soDoViewsOfAFewSessionsAmongMany(3_110_758_632L);
        soDoViewsOfAFewSessionsAmongMany(-2_287_332_124_078_007_155L);
    }

    @Test
    void aClosedViewDeliversNothingMore() {
        var market = new TestMarket();
        market.sell(1, "a", 10, 1);
        market.sell(1, "b", 10, 1);
        var delivered = new ArrayList<Long>();
        var views = new ArrayList<OrderView>();
        for (int i = 0; i < 2; i++) {
            views.add(market.books.view(OrderFilter.ALL, order -> {
                delivered.add(order.orderId);
                views.get(0).close();
            }));
        }

        market.buy(2, "c", 10, 2, TimeInForce.IOC);

        assertThat(delivered).containsExactly(1L, 1L, 2L);
        assertThat(views).allMatch(view -> view.advance(1));
        assertThat(delivered).hasSize(3);
    }

    @Test
    void aViewOfASmallBookIgnoresTheSizeOfOthers() {
        var market = new TestMarket();
        for (int i = 0; i < 50_000; i++) {
            market.sell(1, "a" + i, 10, 1);
        }
        market.instrument = 2;
        market.sell(1, "b", 10, 1);
        var delivered = new ArrayList<String>();

        OrderView view = market.books.view(
                new OrderFilter(1, 1, new int[] {2}), order -> delivered.add(order.clientId.toString()));

        assertThat(view.advance(1)).isTrue();
        assertThat(delivered).containsExactly("b");
    }

    @Test
    void aViewLooksNoFurtherThanItsOwnersLastOrder() {
        var market = new TestMarket();
        market.session = SessionKey.of(1, 1);
        market.sell(1, "first", 10, 1);
        market.sell(2, "second", 10, 1);
        market.session = SessionKey.of(2, 1);
        for (int i = 0; i < 1000; i++) {
            market.sell(50, "a" + i, 10, 1);
        }
        List<Integer> none = List.of();

        for (int[] instruments : new int[][] {{}, {1}}) {
            var delivered = new ArrayList<String>();
            BiPredicate<OrderFilter, Integer> endsWithin = (filter, steps) -> market.books
                    .view(filter, order -> delivered.add(order.clientId.toString()))
                    .advance(steps);
            assertThat(endsWithin.test(new OrderFilter(3, 49, instruments), 0)).isTrue();
            assertThat(endsWithin.test(
                            new OrderFilter(List.of(51), List.of(SessionKey.of(2, 2)), List.of(3), instruments), 0))
                    .isTrue();
            assertThat(endsWithin.test(new OrderFilter(2, 2, instruments), 2)).isTrue();
            assertThat(endsWithin.test(new OrderFilter(none, List.of(SessionKey.of(1, 1)), List.of(1), instruments), 2))
                    .isTrue();
            assertThat(delivered).containsExactly("second", "first", "second");
        }
    }

    @Test
    void aViewEndsThoughOrdersArriveFasterThanItMoves() {
        var market = new TestMarket();
        market.sell(1, "a", 10, 1);
        market.sell(1, "b", 10, 1);
        OrderView view = market.books.view(new OrderFilter(1, 1, new int[] {1}), order -> {});

        assertThat(view.advance(1)).isFalse();
        market.sell(1, "c", 10, 1);
        market.sell(1, "d", 10, 1);
        assertThat(view.advance(1)).isTrue();
    }

    private static Watch watchSessions(Books books, SplittableRandom random) {
        List<Integer> sessions = random.ints(2, 1, 25)
                .mapToObj(number -> SessionKey.of(1, number))
                .toList();
        int[] instruments = random.ints(random.nextBoolean() ? 3 : 0, 1, RandomFlow.INSTRUMENTS + 1)
                .toArray();
        var expected = new ArrayList<String>();
        books.view(new OrderFilter(1, Integer.MAX_VALUE, instruments), order -> {
                    if (sessions.contains(order.session)) {
                        expected.add(Transcripts.of(order));
                    }
                })
                .advance(Integer.MAX_VALUE);
        Collections.sort(expected);

        var delivered = new ArrayList<String>();
        var filter = new OrderFilter(List.of(), sessions, List.of(), instruments);
        return new Watch(books.view(filter, seen -> delivered.add(Transcripts.of(seen))), delivered, expected);
    }

    /** Works out what the view must show by looking up every order ever made. */
    private static Watch watch(Books books, List<Action> history, SplittableRandom random) {
        int first = 1 + random.nextInt(2);
        int last = RandomFlow.ACCOUNTS - random.nextInt(2);
        int[] instruments =
                random.ints(random.nextInt(4), 1, RandomFlow.INSTRUMENTS + 3).toArray();
        var expected = new ArrayList<String>();
        var order = new OpenOrder();
        for (Action action : history) {
            if (action.account >= first
                    && action.account <= last
                    && (instruments.length == 0 || Arrays.stream(instruments).anyMatch(i -> i == action.instrument))
                    && books.findOpen(action.account, action.instrument, action.clientId, order)) {
                expected.add(Transcripts.of(order));
            }
        }
        Collections.sort(expected);
        var delivered = new ArrayList<String>();
        OrderView view =
                books.view(new OrderFilter(first, last, instruments), seen -> delivered.add(Transcripts.of(seen)));
        return new Watch(view, delivered, expected);
    }
}
