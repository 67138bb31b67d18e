package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.BookMemory;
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
            state.books.apply(order, new Result(), fill -> {});
        }
    }

    private static Action cancel(int instrument) {
        var cancel = new Action();
        cancel.kind = ActionKind.CANCEL;
        cancel.instrument = instrument;
        return cancel;
    }
}
