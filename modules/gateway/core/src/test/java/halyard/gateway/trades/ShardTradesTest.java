package halyard.gateway.trades;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FakeWorld;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.reports.UpdateBuilder;
import halyard.orders.CallKind;
import halyard.orders.FeedNotice;
import halyard.orders.Side;
import halyard.orders.TradeId;
import halyard.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTradesTest {
    private static final long MINUTE = Candle.MINUTE_MICROS;

    private final Loop loop = new FakeWorld(1).newLoop("keeper", 0);
    private final List<Runnable> history = new ArrayList<>();
    private Consumer<FeedUpdate> reader = update -> this.trades.onUpdate(update);
    private final UpdateBuilder builder = new UpdateBuilder();
    private FeedHub hub = new FeedHub(FeedSettings.TINY, 1);
    private ShardTrades trades = new ShardTrades(hub.trades, loop, 0);

    ShardTradesTest() {
        trades.begin(0, 0);
        trades.advance(0, 0, 1);
    }

    @Test
    void aBustLeavesTheTapeItsOwnMinuteAndTheDay() {
        trade(1, 5, true, 10, 14, 9);
        trade(2, 61 * MINUTE, true, 11);
        var bust = new FeedNotice(3, 1, 62 * MINUTE, 1, 3, new FeedNotice.Bust(new TradeId(1, 1, 1), 14, 2));
        trades.onNotice(bust);
        trades.onNotice(bust);
        assertThat(summary().hasTicker()).isFalse();
        repriceAll();

        assertThat(minutes())
                .containsExactly(
                        new Candle(0, 1, 3, 1, 1, 0, new Prices(10, 10, 9, 9), 4, 2),
                        new Candle(61 * MINUTE, 2, 2, 2, 2, 0, new Prices(11, 11, 11, 11), 2, 1));
        assertThat(summary().candles().day()).isEqualTo(new Candle(0, 1, 3, 1, 2, 0, new Prices(10, 11, 9, 11), 6, 3));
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

        assertThat(summary().candles().day()).isEqualTo(new Candle(0, 1, 2, 1, 2, 0, new Prices(10, 12, 10, 12), 6, 3));
        assertThat(summary().after(1).entries())
                .extracting(entry -> entry.trade.toString())
                .containsExactly("1-2-0", "1-2-1");
    }

    @Test
    void aStretchBeginsAfterASequenceNumberWhoseTradesArePartlyGone() {
        trade(4, 0, true, 10, 10);
        trade(7, 0, true, LongStream.range(1, TradeSummary.TRADES_KEPT).toArray());
        letSecondsPass(3);

        assertThat(summary().after(1).firstSequence()).isEqualTo(5);
        assertThat(summary().after(1).entries()).hasSize(TradeSummary.TRADES_KEPT - 1);
    }

    @Test
    void butAFirstOneHasTheLatestHundredAndDoesNotClaimTheirNumber() {
        trade(4, 0, true, LongStream.rangeClosed(1, 101).toArray());
        letSecondsPass(3);

        assertThat(summary().after(0).firstSequence()).isEqualTo(5);
        assertThat(summary().after(0).entries()).hasSize(100);
        TradeSummary.Stretch opening = summary().opening(4);
        assertThat(opening.beyond(opening.first(60)).firstSequence()).isEqualTo(5);
    }

    @Test
    void aViewerGetsEveryTradeOfALargeUncross() {
        hub = new FeedHub(FeedSettings.ofGateway(512 << 20, 4), 1);
        trades = new ShardTrades(hub.trades, loop, 0);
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
        assertThat(summary().after(1).entries()).hasSize(TradeSummary.TRADES_KEPT);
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
                .isLessThanOrEqualTo(TradeSummary.TRADES_KEPT + FeedSettings.TINY.logBytes() / 100);
    }

    @Test
    void aTradeUnderAFastClockSwallowsNoLaterCandle() {
        trade(1, MINUTE, true, 10);
        trade(2, Candle.DAY_MICROS + MINUTE, true, 20);
        trade(3, 2 * MINUTE, true, 12);
        trades.onNotice(new FeedNotice(4, 1, 3 * MINUTE, 1, 4, new FeedNotice.Bust(new TradeId(1, 2, 0), 20, 2)));

        assertThat(summary().candles().minute())
                .isEqualTo(new Candle(2 * MINUTE, 3, 3, 3, 3, 0, new Prices(12, 12, 12, 12), 2, 1));
        assertThat(summary().candles().day()).isEqualTo(new Candle(0, 1, 3, 1, 3, 0, new Prices(10, 12, 10, 12), 4, 2));
    }

    @Test
    void aMinuteThatComesAgainAfterAClockIsSetBackHasOneCandle() {
        trade(1, MINUTE, true, 10);
        trade(2, 7 * MINUTE, true, 20);
        trade(3, MINUTE, true, 12);

        assertThat(minutes())
                .containsExactly(
                        new Candle(MINUTE, 1, 3, 1, 3, 0, new Prices(10, 12, 10, 12), 4, 2),
                        new Candle(7 * MINUTE, 2, 2, 2, 2, 0, new Prices(20, 20, 20, 20), 2, 1));
        trade(4, 6 * MINUTE, true, 13);
        assertThat(summary().candles().ofLength(5 * MINUTE)).map(Candle::trades).containsExactly(2L, 2L);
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
        trades = new ShardTrades(hub.trades, loop, 0);
        trades.restore(file.read().get(0));
        assertThat(trades.begin(9_000_000, 0)).isEqualTo(new Cursor(0, 2, 0));
        assertThat(summary().lastPrice()).isEqualTo(12);
        trade(3, MINUTE, true, 11);
        assertThat(minutes())
                .containsExactly(
                        new Candle(0, 1, 1, 1, 1, 0, new Prices(10, 10, 10, 10), 2, 1),
                        new Candle(MINUTE, 2, 3, 2, 3, 0, new Prices(12, 12, 11, 11), 4, 2));
        assertThat(summary().officialPrices())
                .isEqualTo(Map.of(CallKind.OPENING, new TradeSummary.Official(12, MINUTE)));
        assertThat(summary().latestTrades(9)).hasSize(3);

        assertThatThrownBy(new TradeFile(file.path(), 8)::read).hasMessageContaining("another venue");
        byte[] bytes = Files.readAllBytes(file.path());
        bytes[40]++;
        Files.write(file.path(), bytes);
        assertThatThrownBy(file::read).hasMessageContaining("damaged");
    }

    /** Busts come amid trades, re-readings and restarts, and some hit minutes that there was no room for. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000_000})
    void theCandlesAreThoseOfTheTradesThatStand(int instruments, @TempDir Path folder) throws IOException {
        var random = new SplittableRandom(instruments);
        var file = new TradeFile(folder.resolve("candles"), 7);
        var standing = new ArrayList<Standing>();
        long micros = 0;
        Repricing underWay = null;
        for (long sequence = 1; sequence < 1500; sequence++) {
            trades.advance(sequence - 1, 0, instruments);
            if (standing.isEmpty() || random.nextBoolean()) {
                micros += random.nextInt(8) == 0 ? MINUTE : 0;
                long[] prices = random.longs(random.nextInt(1, 3), 1, 30).toArray();
                trade(sequence, micros, true, prices);
                for (int fill = 0; fill < prices.length; fill++) {
                    standing.add(new Standing(new TradeId(1, sequence, fill), micros, prices[fill]));
                }
            } else {
                Standing busted = standing.remove(random.nextInt(standing.size()));
                trades.onNotice(new FeedNotice(
                        sequence, 1, micros, 1, sequence, new FeedNotice.Bust(busted.id, busted.price, 2)));
            }
            if (underWay != null) {
                reprice(underWay);
            }
            underWay = random.nextBoolean() ? trades.nextRepricing() : null;
            if (sequence % 100 == 0) {
                file.write(List.of(trades.save().orElseThrow()));
                hub = new FeedHub(FeedSettings.TINY, 1);
                trades = new ShardTrades(hub.trades, loop, 0);
                trades.restore(file.read().get(0));
                repriceAll();
                assertThat(summary().hasTicker() && summary().candles().areMinutesPriced())
                        .isTrue();
            }
            for (Candle minute : minutes()) {
                assertIsOf(
                        minute,
                        standing.stream()
                                .filter(each -> each.micros == minute.startMicros())
                                .toList());
            }
            assertIsOf(summary().candles().day(), standing);
        }
    }

    private record Standing(TradeId id, long micros, long price) {}

    private static void assertIsOf(@Nullable Candle candle, List<Standing> standing) {
        assertThat(candle == null ? 0 : candle.volume()).isEqualTo(2L * standing.size());
        if (candle != null && candle.isPriced()) {
            List<Long> prices = standing.isEmpty()
                    ? List.of(0L)
                    : standing.stream().map(Standing::price).toList();
            assertThat(candle.prices())
                    .isEqualTo(new Prices(
                            prices.get(0),
                            Collections.max(prices),
                            Collections.min(prices),
                            prices.get(prices.size() - 1)));
        }
    }

    private void repriceAll() {
        for (Repricing next = trades.nextRepricing(); next != null; next = trades.nextRepricing()) {
            reprice(next);
        }
    }

    private void reprice(Repricing repricing) {
        Consumer<FeedUpdate> live = reader;
        reader = update -> {
            if (update.position() > repricing.after()) {
                repricing.onUpdate(update);
            }
        };
        history.forEach(Runnable::run);
        reader = live;
        assertThat(trades.tryToFinish(repricing)).isTrue();
    }

    private List<Candle> minutes() {
        return summary().candles().ofLength(MINUTE);
    }

    private void trade(long sequence, long timeMicros, boolean isLast, long... prices) {
        Runnable send = () -> {
            for (long price : prices) {
                builder.trade(1, Side.SELL, price, 2);
            }
            reader.accept(builder.finish(sequence, 1, timeMicros, 1, sequence, isLast));
        };
        history.add(send);
        send.run();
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
