package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.feed.FeedKeeper;
import halyard.adapter.feed.FeedService;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.trades.ShardTrades;
import halyard.orders.CallKind;
import halyard.orders.FeedNotice;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

final class MisledCandlesTest extends Scenario {
    @Test
    void aNodeDropsWhatItRecordedFromAReplicaThatRaisesAnAlarm() {
        var hub = new FeedHub(FeedSettings.TINY, 1);
        FakeLoop keeper = world.newLoop("feed", Site.SOUTH.ordinal());
        keeper.start(loop -> new FeedKeeper(
                new FeedService(hub, 1, null, null, null),
                loop,
                () -> new GatewayCore(venue.venue, Site.SOUTH, loop, GatewaySettings.DEFAULT)));
        hub.startKeeper(() -> keeper);
        hub.trades.want();
        world.runFor(2 * SECOND);
        var wrongPrice = new FeedNotice.OfficialPrice(CallKind.OPENING, 12, 2);
        new ShardTrades(hub.trades, keeper, 0).onNotice(new FeedNotice(1, 1, 0, 1, 1, wrongPrice));
        assertThat(hub.trades.of(1).summary().officialPrices()).isNotEmpty();

        restartWith(south, Doctor::lastBlock);
        south.expectAlarm();
        world.runFor(3 * SECOND);

        assertThat(hub.trades.position(0)).isPositive();
        assertThat(hub.trades.of(1).summary().officialPrices()).isEmpty();
        restartWith(south, FakeDisk::wipe);
    }
}
