package halyard.web.viewers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.reports.UpdateBuilder;
import halyard.gateway.trades.ShardTrades;
import halyard.gateway.trades.TradeSummary;
import halyard.orders.Side;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.web.net.Closing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BurstTest implements Viewer.Output {
    private static final Instrument INSTRUMENT = new Instrument(1, "I1", Step.ONE, Step.ONE);
    private static final Pattern TRADE_ID = Pattern.compile("\"trade_id\":\"([^\"]+)\"");
    private static final int TICKS_A_SECOND = 10;

    private final FeedHub hub = new FeedHub(FeedSettings.ofGateway(512 << 20, 1), 1);
    private final ShardTrades trades = new ShardTrades(hub.trades, new FakeWorld(1).newLoop("keeper", 0), 0);
    private final List<String> made = new ArrayList<>();
    private final List<String> heard = new ArrayList<>();
    private int tickers;
    private long sequence;

    BurstTest() {
        trades.begin(0, 0);
        trades.advance(0, 0, 1);
    }

    @Test
    void tradesThatFollowALongBurstWaitForIt() {
        trade(250_000);
        watch(List.of(Channel.TRADES), 1, 55, 10);

        assertThat(heard.size()).isEqualTo(made.size());
        assertThat(heard).isEqualTo(made);
    }

    @Test
    void aStreamMissesNoTradeWhileItsNodeReadsWhatItHasSkipped() {
        var viewer =
                new Viewer(hub, new Watch(List.of(INSTRUMENT), List.of(Channel.TRADES), 1, 1), this, () -> true, 0);
        viewer.serve(0, new BitSet());
        int skipped = 5 * TICKS_A_SECOND;

        trades.pause();
        trades.begin(skipped, 0);
        for (int tick = 1; tick <= skipped; tick++) {
            trade(10);
            trades.advance(sequence, 0, 1);
            viewer.serve(tick, new BitSet());
            trimAt(tick);
        }

        assertThat(heard).hasSameSizeAs(made).isEqualTo(made);
    }

    @Test
    void aSteadyViewerOfManyInstrumentsGetsTheirBurstHoweverLongItTakes() {
        var reader = new Reader(20);
        reader.read(0);
        for (int instrument = 1; instrument <= 20; instrument++) {
            trade(instrument, 1000);
        }

        for (int tick = 1; tick <= 20 * TICKS_A_SECOND; tick++) {
            trade(1 + tick % 20, tick < 100 ? 10 : 0);
            reader.read(20_000);
            trimAt(tick);
        }

        assertThat(reader.heard.size()).isEqualTo(made.size());
        assertThat(Set.copyOf(reader.heard)).isEqualTo(Set.copyOf(made));
        assertThat(held()).isEqualTo(TradeSummary.TRADES_KEPT);
    }

    @Test
    void aStalledViewerKeepsToTheBudgetAndCostsASlowOneNothing() {
        var stalled = new Reader(1);
        var slow = new Reader(1);
        int budget = (int) hub.trades.limits.freshTrades();

        for (int tick = 0; tick < 300; tick++) {
            trade(tick < 250 ? budget / 200 : 0);
            stalled.read(0);
            slow.read(tick % 60 < 20 || tick > 250 ? Integer.MAX_VALUE : 0);
            trimAt(tick);
        }

        assertThat(slow.heard.size()).isEqualTo(made.size());
        assertThat(held()).isBetween(budget / 2, budget + TradeSummary.TRADES_KEPT);
    }

    @Test
    void aViewerThatFallsOutOfTheBudgetLetsGoOfItsBurst() {
        var stalled = new Reader(1);
        trade(20_000);
        stalled.read(0);

        trade((int) hub.trades.limits.freshTrades() + 1000);
        stalled.read(0);
        stalled.read(Integer.MAX_VALUE);

        assertThat(stalled.heard.size()).isEqualTo(5000);
    }

    @Test
    void itsNextMessageShowsTheGapThoughNothingMoreTrades() {
        var stalled = new Reader(1);
        trade(20_000);
        stalled.read(0);
        trade((int) hub.trades.limits.freshTrades() + 1000);
        stalled.read(0);
        assertThat(stalled.lastMessage).contains("\"sequence\":\"0\"");

        stalled.read(Integer.MAX_VALUE);

        assertThat(stalled.lastMessage).contains("\"first_sequence\":\"3\"");
    }

    @Test
    void onlySoManyViewersQueueWhatWasHeldForThem() {
        int lacking = (int) hub.trades.limits.freshTrades() / 2;
        trade(1);
        List<Reader> readers = Stream.generate(() -> new Reader(1)).limit(20).toList();
        for (int tick = 0; tick <= 6 * TICKS_A_SECOND; tick++) {
            trade(tick == 0 ? 1000 : tick == 1 ? lacking : tick == 2 ? 1 : 0);
            readers.forEach(reader -> reader.read(0));
            trimAt(tick);
        }
        readers.forEach(reader -> reader.heard.clear());

        readers.subList(0, 18).forEach(reader -> reader.read(Integer.MAX_VALUE));
        readers.subList(0, 2).forEach(reader -> reader.viewer.close());
        readers.get(18).read(Integer.MAX_VALUE);

        assertThat(readers.get(15).heard).hasSize(5000);
        assertThat(readers.get(17).heard).containsExactly(made.get(made.size() - 1));
        assertThat(readers.get(18).heard).hasSize(5000);
    }

    @Test
    void aNewViewerIsSparedWhatIsHeldForAnother() {
        var stalled = new Reader(1);
        for (int tick = 0; tick <= 6 * TICKS_A_SECOND; tick++) {
            trade(tick < 3 * TICKS_A_SECOND ? 200 : 0);
            stalled.read(0);
            trimAt(tick);
        }
        var late = new Reader(1);

        late.read(0);

        assertThat(held()).isEqualTo(made.size() - 200);
        assertThat(late.heard).isEqualTo(made.subList(made.size() - TradeSummary.TRADES_KEPT, made.size()));
    }

    @Test
    void otherChannelsKeepToTheIntervalDuringABurst() {
        trade(100_000);
        watch(List.of(Channel.TRADES, Channel.TICKER), TICKS_A_SECOND, 2 * TICKS_A_SECOND, 1);

        assertThat(heard.size()).isEqualTo(100_000);
        assertThat(tickers).isEqualTo(2);
    }

    @Test
    void aPresentStateThatIsReadyLateDoesNotWaitForTheInterval() {
        var twoShards = new FeedHub(FeedSettings.ofGateway(512 << 20, 2), 2);
        var instruments = List.of(INSTRUMENT, new Instrument(2, "I2", Step.ONE, Step.ONE));
        var viewer =
                new Viewer(twoShards, new Watch(instruments, List.of(Channel.TICKER), 1, 600), this, () -> true, 0);

        for (int shard = 0; shard < 2; shard++) {
            var ready = new ShardTrades(twoShards.trades, new FakeWorld(1).newLoop("keeper", 0), shard);
            ready.begin(0, 0);
            ready.advance(0, 0, 1);
            viewer.serve(shard, new BitSet());
            assertThat(tickers).isEqualTo(shard + 1);
        }
    }

    @Test
    void aNewViewerOfACutOffNodeIsWarnedFirstAndToldWhenItIsCurrentAgain() {
        var reader = new ArrayList<String>();
        var output = new Viewer.Output() {
            @Override
            public void send(byte[] json) {
                reader.add(new String(json, UTF_8));
            }

            @Override
            public int backlog() {
                return 0;
            }

            @Override
            public void close(Closing cause, String reason) {}
        };
        trade(1);
        var viewer =
                new Viewer(hub, new Watch(List.of(INSTRUMENT), List.of(Channel.TRADES), 1, 1), output, () -> true, 0);

        viewer.serve(0, new BitSet());
        trade(1);
        viewer.serve(TICKS_A_SECOND, BitSet.valueOf(new long[] {1}));

        assertThat(reader).hasSize(4);
        assertThat(reader.get(0)).contains("\"current\":false");
        assertThat(reader.get(3)).contains("\"current\":true");
    }

    private void watch(List<Channel> channels, int intervalTicks, int ticks, int tradesATick) {
        var viewer = new Viewer(hub, new Watch(List.of(INSTRUMENT), channels, 1, intervalTicks), this, () -> true, 0);
        for (int tick = 0; tick < ticks; tick++) {
            trade(tradesATick);
            viewer.serve(tick, new BitSet());
            trimAt(tick);
        }
    }

    private void trimAt(int tick) {
        if (tick % TICKS_A_SECOND == 0) {
            trades.trim();
        }
    }

    private int held() {
        return hub.trades.of(1).summary().after(0).entries().size();
    }

    private void trade(int fills) {
        trade(1, fills);
    }

    private void trade(int instrument, int fills) {
        var builder = new UpdateBuilder();
        sequence++;
        for (int fill = 0; fill < fills; fill++) {
            builder.trade(1, Side.SELL, 10, 1);
            trades.onUpdate(builder.finish(sequence, 1, 0, instrument, sequence, fill == fills - 1));
            made.add(instrument + "-" + sequence + "-" + fill);
        }
    }

    @Override
    public void send(byte[] json) {
        String message = new String(json, UTF_8);
        TRADE_ID.matcher(message).results().forEach(id -> heard.add(id.group(1)));
        tickers += message.contains("market_ticker") ? 1 : 0;
    }

    @Override
    public int backlog() {
        return 0;
    }

    @Override
    public void close(Closing cause, String reason) {
        throw new AssertionError(reason);
    }

    /** A viewer of the first instruments' trades, whose connection takes only what it reads. */
    private final class Reader implements Viewer.Output {
        final List<String> heard = new ArrayList<>();
        String lastMessage = "";
        private final Viewer viewer;
        private int backlog;
        private long tick;

        Reader(int instruments) {
            List<Instrument> watched = IntStream.rangeClosed(1, instruments)
                    .mapToObj(id -> new Instrument(id, "I" + id, Step.ONE, Step.ONE))
                    .toList();
            viewer = new Viewer(hub, new Watch(watched, List.of(Channel.TRADES), 1, 1), this, () -> true, 0);
        }

        /** Then it has a tick's turn. */
        void read(int bytes) {
            backlog = Math.max(0, backlog - bytes);
            viewer.serve(tick++, new BitSet());
        }

        @Override
        public void send(byte[] json) {
            backlog += json.length;
            lastMessage = new String(json, UTF_8);
            TRADE_ID.matcher(lastMessage).results().forEach(id -> heard.add(id.group(1)));
        }

        @Override
        public int backlog() {
            return backlog;
        }

        @Override
        public void close(Closing cause, String reason) {
            throw new AssertionError(reason);
        }
    }
}
