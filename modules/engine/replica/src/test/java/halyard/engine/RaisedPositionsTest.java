package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.CheckpointWriter;
import halyard.engine.matcher.MatchedState;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.BeginRecount;
import halyard.orders.MarketControl.EndRecount;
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
    void aRecountThatIsGivenUpChangesNothing() {
        trade(Side.BUY, 100);
        raise();
        apply(new BeginRecount(1, 0, MarketControl.EVERY));
        trade(Side.SELL, 100);

        assertThat(longUseUnderAFirstLimit()).isZero();
    }

    @Test
    void recountsThatOverlapWithTradesBustsAndALimitCountEachTradeOnce() {
        trade(Side.BUY, 1000);
        MarketControl ofYesterday = bustOfTheLastBuy(1000);
        long dayStart = ++state.position;
        state.books.endDay(dayStart);
        trade(Side.BUY, 100);
        trade(Side.BUY, 20);
        MarketControl ofToday = bustOfTheLastBuy(20);
        raise();
        apply(new BeginRecount(1, dayStart, MarketControl.EVERY), bought(1, 120));
        trade(Side.BUY, 3);
        apply(new BeginRecount(2, dayStart, MarketControl.EVERY), ofToday, new EndRecount(1));
        assertThat(longUseUnderAFirstLimit()).isZero();
        trade(Side.BUY, 4);
        apply(bought(2, 123), new EndRecount(2), ofYesterday);
        apply(new BeginRecount(3, dayStart, MarketControl.EVERY), bought(3, 1), new EndRecount(3));

        assertThat(longUseUnderAFirstLimit()).isEqualTo(107);
    }

    @Test
    void theDayOfTheRaiseIsCountedWhole() {
        trade(Side.BUY, 100);
        raise();
        apply(new BeginRecount(1, 0, MarketControl.EVERY), bought(1, 100), new EndRecount(1));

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

    private void apply(MarketControl... controls) {
        for (MarketControl control : controls) {
            state.books.apply(control, ++state.position, fill -> {});
            reload();
        }
    }

    private static MarketControl bought(long recount, long quantity) {
        return new MarketControl.AddToRecount(recount, FIRM, FIRM, 1, quantity);
    }

    private MarketControl bustOfTheLastBuy(long quantity) {
        long sequence = state.books.sequence(1);
        var buyer = new MarketControl.Party(FIRM, SessionKey.of(FIRM, 1), ClientId.of("buy"), sequence);
        var seller = new MarketControl.Party(OTHER, SessionKey.of(OTHER, 1), ClientId.of("sell"), sequence - 1);
        return new MarketControl.Bust(1, sequence, 0, state.position, 1, 100, quantity, Side.BUY, buyer, seller);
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
        return state.books.riskOf(FIRM, FIRM, 1, 0).longUse();
    }
}
