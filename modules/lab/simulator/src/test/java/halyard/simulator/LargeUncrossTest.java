package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Failure;
import halyard.client.FillReport;
import halyard.client.GatewayAddress;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An uncross that spans many blocks is dealt step by step, to gateways that have no feed. */
final class LargeUncrossTest extends MarketScenario {
    private static final int SESSIONS = 12;
    private static final int ORDERS_EACH = 200;

    @Test
    void everySessionGetsEachOfItsFillsOnceThoughItLogsOnMeanwhile() {
        command(new MarketControl.StartCall(1, CallKind.OPENING, MINUTE_MICROS, TradingState.OPEN, false));
        var traders = new ArrayList<Trader>();
        for (int session = 1; session <= SESSIONS; session++) {
            traders.add(new Trader(session % 3 == 0 ? Site.NORTH : Site.SOUTH, session));
        }
        run(300);
        for (int i = 0; i < ORDERS_EACH; i++) {
            for (Trader trader : traders) {
                trader.core.submit(
                        trader.session % 2 == 0
                                ? buy(1, "o" + trader.session + "-" + i, 1, 100)
                                : sell(2, "o" + trader.session + "-" + i, 1, 100),
                        i);
                trader.loop.wake();
            }
            run(3);
        }
        run(100);

        Operator.changeRules(
                venue,
                venue.replica(Site.NORTH, 0),
                List.of(new MarketControl.Uncross(1)),
                objection -> assertThat(objection).isEmpty());
        for (int session = 1; session <= SESSIONS; session++) {
            traders.add(new Trader(List.of(Site.SOUTH, Site.NORTH, Site.WEST).get(session % 3), session));
            venue.world.runFor(SimulatedVenue.MS / 3);
        }
        run(800);

        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.filled)
                        .isEqualTo(IntStream.range(0, ORDERS_EACH)
                                .mapToObj(i -> "o" + trader.session + "-" + i)
                                .toList()));
    }

    private final class Trader implements ClientListener {
        final List<String> filled = new ArrayList<>();
        final int session;
        final FakeLoop loop;
        final ClientCore core;

        Trader(Site site, int session) {
            this.session = session;
            loop = venue.world.newLoop("trader-" + session + "-" + site, site.ordinal());
            var gateway = new GatewayAddress(site, venue.gateway(site).node.address());
            core = new ClientCore(
                    loop,
                    ClientSettings.of(List.of(gateway), site, SimulatedVenue.KEY, session)
                            .withCursors(venue.firstCursors()),
                    this);
            core.shareSession();
            loop.start(started -> core);
        }

        @Override
        public void onFailed(long tag, Action action, Failure failure) {
            throw new AssertionError(failure);
        }

        @Override
        public void onFill(FillReport fill) {
            filled.add(fill.clientId.toString());
        }
    }
}
