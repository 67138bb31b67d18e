package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.BookMemory;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.CheckpointWriter;
import halyard.engine.matcher.MatchedState;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.runtime.DiskFile;
import org.junit.jupiter.api.Test;

/** What a firm's first limit counts after {@link FeatureLevel#COUNTED_POSITIONS} is reached. */
class RaisedPositionsTest {
    private static final int FIRM = 1;
    private static final int OTHER = 2;

    private MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);

    RaisedPositionsTest() {
        state.raiseFeatureLevel(FeatureLevel.COUNTED_POSITIONS - 1);
    }

    @Test
    void halfADayGivesAFlatAccountNoPosition() {
        trade(Side.BUY, 100);
        raise();
        trade(Side.SELL, 100);

        assertThat(longUseUnderAFirstLimit()).isZero();
    }

    @Test
    @KnownBug("first-limit-ignores-position")
    void theDayOfTheRaiseIsCountedWhole() {
        trade(Side.BUY, 100);
        raise();

        assertThat(longUseUnderAFirstLimit()).isEqualTo(100);
    }

    @Test
    void theNextDayIsCountedWhole() {
        trade(Side.BUY, 100);
        raise();
        state.books.endDay(++state.position);
        reload();
        trade(Side.BUY, 7);

        assertThat(longUseUnderAFirstLimit()).isEqualTo(7);
    }

    @Test
    void aShardThatHasHadNoOrderCountsAtOnce() {
        raise();
        trade(Side.BUY, 7);
        reload();
        trade(Side.BUY, 1);

        assertThat(longUseUnderAFirstLimit()).isEqualTo(8);
    }

    private void raise() {
        state.raiseFeatureLevel(FeatureLevel.COUNTED_POSITIONS);
        reload();
    }

    private void reload() {
        var world = new FakeWorld(1);
        FakeDisk disk = world.newDisk();
        FakeLoop loop = world.newLoop("writer", 0);
        var writer = new CheckpointWriter(state, disk, loop.worker("checkpoints"), 256);
        loop.start(unused -> nowNs -> writer.isWritten() ? Long.MAX_VALUE : writer.work(nowNs));
        assertThat(world.runUntil(writer::isWritten, 60_000 * TestShard.MS)).isTrue();
        try (DiskFile file = disk.open(CheckpointWriter.UNFINISHED)) {
            state = CheckpointFile.read(file, 1, BookMemory.UNBOUNDED);
        }
    }

    private void trade(Side side, long quantity) {
        enter(OTHER, side.opposite(), quantity);
        enter(FIRM, side, quantity);
    }

    private void enter(int firm, Side side, long quantity) {
        Action order = TestShard.order(firm, "o" + ++state.position, side, quantity, 100);
        order.session = SessionKey.of(firm, 1);
        order.instrument = 1;
        state.books.apply(order, new Result(), fill -> {});
    }

    private long longUseUnderAFirstLimit() {
        var limit = new MarketControl.RiskLimit(50, 50);
        state.books.apply(
                new MarketControl.LimitRisk(MarketControl.Authority.OPERATOR, FIRM, 0, 0, limit),
                ++state.position,
                fill -> {});
        return state.books.riskOf(FIRM, FIRM, 1, 0, 0).longUse();
    }
}
