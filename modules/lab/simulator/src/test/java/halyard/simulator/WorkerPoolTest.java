package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.orders.Site;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class WorkerPoolTest extends PlainScenario {
    @Test
    void aSessionHasOneRateLimitForAllProtocols() {
        venue.gateway(Site.WEST).serveText();
        Operator.changeRules(venue, venue.primaryOf(0).orElseThrow(), List.of(new Setting.Rate(1, 1)), answer -> {});
        PlainClient binary = logOn(Site.WEST, 1);
        var http = new TextCaller(venue, Site.WEST);
        run(1000);

        binary.buy("a");
        assertThat(binary.awaitAnswer("a")).isEqualTo("a RESTED");
        http.post("", "'session':1,'account':1,'instrument':'I1','client_id':'b','side':'buy','quantity':1,'price':1");
        run(300);

        assertThat(http.heard).contains("rate_limit");
    }

    @Test
    void aSessionsSecondConnectionEndsItsFirstByActing() {
        PlainClient first = logOnWithOrder(Site.NORTH);
        PlainClient second = logOn(Site.NORTH, 1);
        second.buy("second");
        run(2000);

        assertThat(first.isOpen()).isFalse();
        assertThat(second.isOpen()).isTrue();
    }

    @Test
    void aSessionThatLogsOnInALoopIsSlowedAndItsFirmsOthersAreNot() {
        long beganNs = world.nowNs();
        for (int i = 0; i < 64 + 100; i++) {
            logOnInNorth(1).close();
        }
        long loopedNs = world.nowNs();
        logOnInNorth(2);

        assertThat((loopedNs - beganNs) / SimulatedVenue.MS).isBetween(2000L, 2100L);
        assertThat(world.nowNs() - loopedNs).isLessThan(15 * SimulatedVenue.MS);
    }

    private PlainClient logOnInNorth(int session) {
        return new PlainClient(venue, Site.NORTH, NORTH, session, OptionalLong.empty());
    }
}
