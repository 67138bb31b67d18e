package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.engine.Census;
import halyard.engine.TestShard;
import halyard.engine.matcher.MatchedState;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.Side;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkRoomTest {
    private static final long NOON_MICROS = 43_200_000_000L;

    private final MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
    private final Census census = new Census(state);
    private final WorkRoom room = new WorkRoom(census);
    private final OrderTerms terms = new OrderTerms();
    private int ids;

    @Test
    void uncrossesOfSmallBooksGoTogetherAndEachLargeOneEndsItsRound() {
        terms.peak = 1;
        rest(101, 500);
        rest(102, 500);

        var rounds = new ArrayList<Integer>();
        for (int instrument = 1; instrument <= 102; matchAll()) {
            int first = instrument;
            while (room.hasRoomForUncross()) {
                room.count(new MarketControl.Uncross(instrument++));
            }
            rounds.add(instrument - first);
        }

        assertThat(rounds).containsExactly(101, 1);
    }

    @Test
    void anyActionPaysForTheOrdersThatExpireBeforeIt() {
        terms.expiresMicros = NOON_MICROS;
        rest(1, WorkRoom.BUDGET);
        rest(2, WorkRoom.BUDGET);

        room.setClock(NOON_MICROS - 1_000_000);
        room.count(cancel(1));
        assertThat(room.hasRoomFor(cancel(2))).isTrue();

        room.setClock(NOON_MICROS);
        room.count(cancel(1));
        assertThat(room.hasRoomFor(cancel(2))).isFalse();
        assertThat(room.hasRoomFor(cancel(1))).isTrue();
        assertThat(room.hasRoomFor(cancel(3))).isTrue();
        matchAll();
        assertThat(room.hasRoomFor(cancel(2))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marketOrdersPayForStopsOnlyOnceTheyCouldTakeAllThatIsAheadOfThem(boolean stopsComeFirst) {
        for (Side side : Side.values()) {
            int instrument = 2 + side.ordinal();
            if (stopsComeFirst) {
                parkFarStops(instrument, side);
            }
            restTenLotsAhead(instrument, side.opposite());
            if (!stopsComeFirst) {
                parkFarStops(instrument, side);
            }
            apply(order(instrument, side, 2, Action.MARKET_PRICE));

            room.count(order(instrument, side, 4, Action.MARKET_PRICE));
            room.refresh(state.journalOffset + 1);
            room.count(order(instrument, side, 4, Action.MARKET_PRICE));
            assertThat(isWithinBudget()).isTrue();
            room.count(order(instrument, side, 1, Action.MARKET_PRICE));
            assertThat(isWithinBudget()).isFalse();
            matchAll();
        }
    }

    @Test
    void unmatchedCancelsClearTheWayToStops() {
        restTenLotsAhead(2, Side.BUY);
        parkFarStops(2, Side.SELL);

        room.count(cancel(2));
        room.count(order(2, Side.SELL, 1, Action.MARKET_PRICE));
        assertThat(isWithinBudget()).isTrue();
        for (int i = 0; i < 9; i++) {
            room.count(cancel(2));
        }
        room.count(order(2, Side.SELL, 1, Action.MARKET_PRICE));
        assertThat(isWithinBudget()).isFalse();
    }

    @Test
    void aStopPaysForATradeWithAnUnmatchedPlainOrder() {
        rest(2, WorkRoom.BUDGET);
        room.count(order(2, Side.SELL, 1, 90));
        Action stop = order(2, Side.BUY, 100L * WorkRoom.BUDGET, 100);
        terms.stopPrice = 90;
        stop.setTerms(terms);
        terms.clear();
        room.count(stop);
        assertThat(isWithinBudget()).isTrue();

        room.count(order(2, Side.BUY, 1, 90));
        assertThat(isWithinBudget()).isFalse();
    }

    @Test
    void sweepsOfPlainBooksPayOnceTheShardHoldsTheBudget() {
        rest(1, WorkRoom.BUDGET / 2);
        rest(2, WorkRoom.BUDGET / 2 - 1);
        matchAll();
        rest(3, WorkRoom.BUDGET / 2);
        matchAll();
        sweep(1, 2, 3);
        rest(4, WorkRoom.BUDGET / 2);
        assertThat(room.hasRoomFor(sweepOf(4))).isFalse();
    }

    private void sweep(int... instruments) {
        for (int instrument : instruments) {
            room.count(sweepOf(instrument));
        }
    }

    private Action sweepOf(int instrument) {
        return order(instrument, Side.BUY, 100L * WorkRoom.BUDGET, 100);
    }

    /** Whether an order that is over its firm's share may go. */
    private boolean isWithinBudget() {
        terms.peak = 1;
        rest(1, 500);
        return room.hasRoomFor(order(1, Side.BUY, 50_000, 100));
    }

    private void parkFarStops(int instrument, Side side) {
        var stop = new OrderTerms();
        stop.stopPrice = side == Side.SELL ? 50 : 150;
        for (int i = 0; i < WorkRoom.BUDGET / 2; i++) {
            Action order = order(instrument, side, 1, Action.MARKET_PRICE);
            order.setTerms(stop);
            apply(order);
        }
    }

    /** An eleventh is at the stops' price. */
    private void restTenLotsAhead(int instrument, Side side) {
        for (int i = 0; i < 10; i++) {
            apply(order(instrument, side, 1, 95 + i));
        }
        apply(order(instrument, side, 1, side == Side.BUY ? 50 : 150));
    }

    private Action order(int instrument, Side side, long quantity, long price) {
        ids++;
        Action order = TestShard.order(1 + ids, "o" + ids, side, quantity, price);
        order.instrument = instrument;
        return order;
    }

    private void apply(Action order) {
        state.books.apply(order, new Result(), fill -> {});
    }

    private void matchAll() {
        state.journalOffset++;
        census.publish(state);
        room.refresh(state.journalOffset);
    }

    private void rest(int instrument, int count) {
        for (int i = 0; i < count; i++) {
            Action order = TestShard.order(1, "o" + ++ids, Side.SELL, 100, 100);
            order.instrument = instrument;
            order.setTerms(terms);
            apply(order);
        }
    }

    private static Action cancel(int instrument) {
        var cancel = new Action();
        cancel.kind = ActionKind.CANCEL;
        cancel.instrument = instrument;
        return cancel;
    }
}
