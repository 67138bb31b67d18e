package halyard.web.viewers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.reports.UpdateBuilder;
import halyard.gateway.trades.ShardTrades;
import halyard.orders.Side;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.web.net.Closing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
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
            if (tick % TICKS_A_SECOND == 0) {
                trades.trim();
            }
        }

        assertThat(heard).hasSameSizeAs(made).isEqualTo(made);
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

    private void watch(List<Channel> channels, int intervalTicks, int ticks, int tradesATick) {
        var viewer = new Viewer(hub, new Watch(List.of(INSTRUMENT), channels, 1, intervalTicks), this, () -> true, 0);
        for (int tick = 0; tick < ticks; tick++) {
            trade(tradesATick);
            viewer.serve(tick, new BitSet());
            if (tick % TICKS_A_SECOND == 0) {
                trades.trim();
            }
        }
    }

    private void trade(int fills) {
        var builder = new UpdateBuilder();
        sequence++;
        for (int fill = 0; fill < fills; fill++) {
            builder.trade(1, Side.SELL, 10, 1);
            trades.onUpdate(builder.finish(sequence, 1, 0, 1, sequence, fill == fills - 1));
            made.add("1-" + sequence + "-" + fill);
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
}
