package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.StepListener;
import halyard.book.memory.BookMemory;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.FeatureLevel;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.orders.TimeInForce;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupWriterTest {
    private static final int ORDERS = 3000;

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.FIRST, FeatureLevel.TRAILS, FeatureLevel.CURRENT})
    void aForeseenSweepHasTheBytesOfOneWhoseFillsAreHeld(int level) {
        var foreseeing = new Shard(level, true);
        var holding = new Shard(level, false);
        var random = new SplittableRandom(level);

        for (int i = 1; i <= 10 * ORDERS; i++) {
            boolean sweeps = i % ORDERS == 0;
            Action action = order(i, sweeps ? Side.BUY : Side.SELL, 1L + random.nextInt(sweeps ? 4 * ORDERS : 5));
            action.price += random.nextInt(50);
            action.account = sweeps || random.nextInt(3 * ORDERS) == 0 ? 1 : 2;
            foreseeing.match(action);
            holding.match(action);
        }

        assertThat(foreseeing.history.toByteArray()).isEqualTo(holding.history.toByteArray());
        assertThat(foreseeing.openAtEachBlock).isNotEqualTo(holding.openAtEachBlock);
    }

    @Test
    void aSweepsFirstBlockLeavesWhileMostOfItsMakersAreOpen() {
        var shard = new Shard(FeatureLevel.CURRENT, true);
        for (int i = 1; i <= ORDERS; i++) {
            shard.match(order(i, Side.SELL, 1));
        }
        shard.openAtEachBlock.clear();

        shard.match(order(ORDERS + 1, Side.BUY, ORDERS));

        assertThat(shard.openAtEachBlock.get(0)).isGreaterThan(ORDERS / 2);
        assertThat(shard.state.books.openOrderCount()).isZero();
    }

    private static Action order(int number, Side side, long quantity) {
        var action = new Action();
        action.kind = ActionKind.NEW;
        action.session = SessionKey.of(1, 1 + number % 3);
        action.account = side == Side.BUY ? 1 : 2;
        action.instrument = 1;
        action.clientId.setText("o" + number);
        action.side = side;
        action.timeInForce = TimeInForce.GTC;
        action.price = 100;
        action.quantity = quantity;
        return action;
    }

    private static final class Shard implements StepListener, BatchMatcher.Sink {
        final MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
        final ByteArrayOutputStream history = new ByteArrayOutputStream();
        final List<Long> openAtEachBlock = new ArrayList<>();

        private final EventWriter events = new EventWriter((block, length) -> onBlock(block, length, 0));
        private final ByteReader entries = new ByteReader();
        private final GroupWriter writer = new GroupWriter(events, this, entries, new HeldParts(BookMemory.UNBOUNDED));
        private final StepListener listener;

        Shard(int level, boolean foresees) {
            state.raiseFeatureLevel(level);
            listener = foresees ? writer : this;
        }

        void match(Action action) {
            var entry = new ExpandableArrayBuffer();
            var out = new ByteWriter().wrap(entry, 0);
            action.write(out);
            entries.wrap(entry, 0, out.offset());
            events.begin(++state.position, 1, 1);
            writer.beginBatch(state);
            writer.beginAction(state.position, 0, out.offset());
            state.books.apply(action, new Result(), listener);
            events.flush();
        }

        @Override
        public void onFill(Fill fill) {
            writer.onFill(fill);
        }

        @Override
        public void onStep(StepKind kind, CancelCause cause, Action action, Result result) {
            writer.onStep(kind, cause, action, result);
        }

        @Override
        public void onBlock(DirectBuffer block, int length, long historyOffset) {
            history.write(block.byteArray(), 0, length);
            openAtEachBlock.add(state.books.openOrderCount());
        }
    }
}
