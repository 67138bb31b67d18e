package halyard.gateway.core.trades;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FakeWorld;
import halyard.gateway.core.feed.FeedHub;
import halyard.gateway.core.feed.FeedSettings;
import halyard.gateway.core.streams.Cursor;
import halyard.gateway.core.streams.UpdateBuilder;
import halyard.orders.CallKind;
import halyard.orders.FeedNotice;
import halyard.orders.Side;
import halyard.orders.TradeId;
import halyard.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardTradesTest {
    private static final long MINUTE = Candle.MINUTE_MICROS;

    private final Loop loop = new FakeWorld(1).newLoop("keeper", 0);
    private final UpdateBuilder builder = new UpdateBuilder();
    private FeedHub hub = new FeedHub(FeedSettings.TINY, 1);
    private ShardTrades trades = new ShardTrades(hub, loop, 0);

    ShardTradesTest() {
        trades.begin(0, 0);
        trades.advance(0, 0, 1);
    }

    @Test
    void aBustLeavesTheTapeAndTheVolumeOfItsOwnMinute() {
        trade(1, 5, true, 10, 14, 9);
        trade(2, 61 * MINUTE, true, 11);
        var bust = new FeedNotice(3, 1, 62 * MINUTE, 1, 3, new FeedNotice.Bust(new TradeId(1, 1, 1), 14, 2));
        trades.onNotice(bust);
        trades.onNotice(bust);

        assertThat(summary().minutes())
                .containsExactly(
                        new Candle(0, 1, 3, 10, 14, 9, 9, 4, 2), new Candle(61 * MINUTE, 2, 2, 11, 11, 11, 11, 2, 1));
        assertThat(summary().day()).isEqualTo(new Candle(0, 1, 3, 10, 14, 9, 11, 6, 3));
        assertThat(summary().latestTrades(9))
                .extracting(entry -> entry.trade.toString())
                .containsExactly("1-2-0", "1-1-2", "1-1-0");
    }

    @Test
    void bustsPushNoStandingTradeOutOfTheLatest(@TempDir Path folder) throws IOException {
        trade(1, 0, true, LongStream.rangeClosed(1, 100).toArray());
        for (int i = 0; i < 50; i++) {
            trades.onNotice(
                    new FeedNotice(2 + i, 1, 0, 1, 2 + i, new FeedNotice.Bust(new TradeId(1, 1, 50 + i), 51 + i, 2)));
        }
        letSecondsPass(3);
        assertThat(summary().latestTrades(100)).hasSize(50);

        trade(52, 0, true, LongStream.rangeClosed(1, 70).toArray());
        letSecondsPass(3);
        var file = new TradeFile(folder.resolve("trades"), 1);
        file.write(List.of(
                new ShardTrades.Saved(new Cursor(0, 52, 0, 0, 52), new TradeBoard.Origin(0, 0), Map.of(1, summary()))));

        assertThat(summary().latestTrades(200)).hasSize(100);
        assertThat(file.read().get(0).summaries().values())
                .singleElement()
                .satisfies(read -> assertThat(read.latestTrades(200)).hasSize(100));
    }

    @Test
    void aListThatABustHasShortenedSaysFromWhereItIsWhole() {
        LongStream.rangeClosed(1, 99).forEach(sequence -> trade(sequence, 0, true, 10));
        assertThat(summary().heldAfter(0)).isZero();
        LongStream.rangeClosed(100, 150).forEach(sequence -> trade(sequence, 0, true, 10));
        letSecondsPass(5);

        trades.onNotice(new FeedNotice(151, 1, 0, 1, 151, new FeedNotice.Bust(new TradeId(1, 150, 0), 10, 2)));

        assertThat(summary().heldAfter(0)).isEqualTo(51);
        assertThat(summary().latestTrades(100))
                .extracting(entry -> entry.position)
                .containsAll(LongStream.range(52, 150).boxed().toList());
    }

    @Test
    void updatesThatComeAgainAfterABreakCountOnce() {
        trade(1, 0, true, 10);
        trade(2, 0, false, 11);
        trades.begin(2, 0);
        trade(1, 0, true, 10);
        trade(2, 0, false, 11);
        trade(2, 0, true, 12);

        assertThat(summary().day()).isEqualTo(new Candle(0, 1, 2, 10, 12, 10, 12, 6, 3));
        assertThat(summary().after(1).entries())
                .extracting(entry -> entry.trade.toString())
                .containsExactly("1-2-0", "1-2-1");
    }

    @Test
    void aStretchBeginsAfterASequenceNumberWhoseTradesArePartlyGone() {
        trade(4, 0, true, 10, 10);
        trade(7, 0, true, LongStream.range(1, InstrumentTrades.TRADES_KEPT).toArray());
        letSecondsPass(3);

        assertThat(summary().after(1).firstSequence()).isEqualTo(5);
        assertThat(summary().after(1).entries()).hasSize(InstrumentTrades.TRADES_KEPT - 1);
    }

    @Test
    void butAFirstOneHasTheLatestHundred() {
        trade(4, 0, true, LongStream.rangeClosed(1, 101).toArray());
        letSecondsPass(3);

        assertThat(summary().after(0).firstSequence()).isEqualTo(4);
        assertThat(summary().after(0).entries()).hasSize(100);
    }

    @Test
    void aViewerGetsEveryTradeOfALargeUncross() {
        hub = new FeedHub(FeedSettings.ofGateway(512 << 20, 4), 1);
        trades = new ShardTrades(hub, loop, 0);
        trades.begin(0, 0);
        trade(1, loop.wallMicros(), true, 10);

        trade(2, loop.wallMicros(), true, LongStream.rangeClosed(1, 50_000).toArray());

        assertThat(summary().after(1).entries()).hasSize(50_000);
    }

    @Test
    void tradesThatComeLateAreHeldForTwoSecondsFromThen() {
        LongStream.rangeClosed(1, 301).forEach(sequence -> trade(sequence, 0, true, 10));

        letSecondsPass(2);
        assertThat(summary().after(1).entries()).hasSize(300);
        letSecondsPass(1);
        assertThat(summary().after(1).entries()).hasSize(InstrumentTrades.TRADES_KEPT);
    }

    @Test
    void thePartsOfAStretchCoverEachSequenceNumberOnceItIsWhole() {
        trade(4, 0, true, 10, 11, 12, 13, 14);
        TradeSummary.Stretch all = summary().after(1);
        TradeSummary.Stretch first = all.first(2);
        TradeSummary.Stretch second = all.beyond(first).first(2);

        assertThat(List.of(first, second, all.beyond(first).beyond(second).first(2)))
                .extracting(part -> part.firstSequence() + "-" + part.sequence() + " from "
                        + part.entries().get(0).price)
                .containsExactly("2-3 from 10", "4-3 from 12", "4-4 from 14");
    }

    @Test
    void aBurstKeepsToTheBudget() {
        trade(1, 0, true, LongStream.rangeClosed(1, 5000).toArray());

        assertThat(summary().newestFirst().count())
                .isLessThanOrEqualTo(InstrumentTrades.TRADES_KEPT + FeedSettings.TINY.logBytes() / 100);
    }

    @Test
    void aTradeUnderAFastClockSwallowsNoLaterCandle() {
        trade(1, MINUTE, true, 10);
        trade(2, Candle.DAY_MICROS + MINUTE, true, 20);
        trade(3, 2 * MINUTE, true, 12);
        trades.onNotice(new FeedNotice(4, 1, 3 * MINUTE, 1, 4, new FeedNotice.Bust(new TradeId(1, 2, 0), 20, 2)));

        assertThat(summary().minute()).isEqualTo(new Candle(2 * MINUTE, 3, 3, 12, 12, 12, 12, 2, 1));
        assertThat(summary().day()).isEqualTo(new Candle(0, 1, 3, 10, 12, 10, 12, 4, 2));
    }

    @Test
    void aMinuteThatComesAgainAfterAClockIsSetBackHasOneCandle() {
        trade(1, MINUTE, true, 10);
        trade(2, 7 * MINUTE, true, 20);
        trade(3, MINUTE, true, 12);

        assertThat(summary().candles(MINUTE))
                .containsExactly(
                        new Candle(MINUTE, 1, 3, 10, 12, 10, 12, 4, 2),
                        new Candle(7 * MINUTE, 2, 2, 20, 20, 20, 20, 2, 1));
        trade(4, 6 * MINUTE, true, 13);
        assertThat(summary().candles(5 * MINUTE)).map(Candle::trades).containsExactly(2L, 2L);
    }

    @Test
    void candlesGoOnAfterARestartAndADamagedFileIsRefused(@TempDir Path folder) throws IOException {
        var file = new TradeFile(folder.resolve("node/candles"), 7);
        trade(1, 0, true, 10);
        trade(2, MINUTE, true, 12);
        trades.onNotice(new FeedNotice(2, 1, MINUTE, 1, 2, new FeedNotice.OfficialPrice(CallKind.OPENING, 12, 2)));
        trades.advance(2, 0, 1);
        file.write(List.of(trades.save().orElseThrow()));

        hub = new FeedHub(FeedSettings.TINY, 1);
        trades = new ShardTrades(hub, loop, 0);
        trades.restore(file.read().get(0));
        assertThat(trades.begin(9_000_000, 0)).isEqualTo(new Cursor(0, 2, 0));
        assertThat(summary().bookPrice()).isEqualTo(12);
        trade(3, MINUTE, true, 11);
        assertThat(summary().minutes())
                .containsExactly(
                        new Candle(0, 1, 1, 10, 10, 10, 10, 2, 1), new Candle(MINUTE, 2, 3, 12, 12, 11, 11, 4, 2));
        assertThat(summary().officialPrices()).isEqualTo(Map.of(CallKind.OPENING, 12L));
        assertThat(summary().latestTrades(9)).hasSize(3);

        assertThatThrownBy(new TradeFile(file.path(), 8)::read).hasMessageContaining("another venue");
        byte[] bytes = Files.readAllBytes(file.path());
        bytes[40]++;
        Files.write(file.path(), bytes);
        assertThatThrownBy(file::read).hasMessageContaining("damaged");
    }

    private void trade(long sequence, long timeMicros, boolean isLast, long... prices) {
        for (long price : prices) {
            builder.trade(1, Side.SELL, price, 2);
        }
        trades.onUpdate(builder.finish(sequence, 1, timeMicros, 1, sequence, isLast));
    }

    private void letSecondsPass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            trades.trim();
        }
    }

    private TradeSummary summary() {
        return hub.trades.of(1).summary();
    }
}
