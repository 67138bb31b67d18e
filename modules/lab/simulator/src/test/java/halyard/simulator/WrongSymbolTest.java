package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A FIX session cancels its own live order under the wrong symbol, while its gateway doesn't follow that order. */
final class WrongSymbolTest extends FixScenario {
    @Test
    void anOrderThatTheGatewayHadNoRoomForIsNotCalledRejected() {
        venue.gateway(Site.NORTH).limits().placesOf("open FIX orders", 1);
        TextCaller client = logOnByFix(Site.NORTH, 1);
        assertThat(ask(client, "D", "11=a" + TERMS)).contains("|150=0|");
        assertThat(ask(client, "D", "11=b" + TERMS)).contains("|150=0|");
        assertThat(ask(client, "G", "11=b1|41=b" + TERMS)).contains("|150=5|");
        assertThat(ask(client, "G", "11=b2|41=b" + TERMS)).contains("|150=5|");
        assertThat(ask(client, "D", "11=z" + TERMS)).contains("|150=0|");

        assertThat(cancelUnderTheWrongSymbol(client, "a")).contains("|35=9|", "|39=0|");
        assertThat(cancelUnderTheWrongSymbol(client, "b1")).contains("|35=9|", "|39=0|");
        assertThat(ask(client, "H", "11=z|1=1|55=I2|54=1")).contains("|35=j|");

        logOnByFix(Site.SOUTH, 2).sendFix(2, "D", "11=lost" + TERMS);
        run(100);
        assertThat(cancelUnderTheWrongSymbol(client, "lost")).contains("|35=9|", "|39=8|");
    }

    @Test
    void norIsOneWhoseEarlierIdsItHadNoRoomFor() {
        venue.gateway(Site.NORTH).limits().placesOf("later IDs of FIX orders", 1);
        TextCaller client = logOnByFix(Site.NORTH, 1);
        assertThat(ask(client, "D", "11=a" + TERMS)).contains("|150=0|");
        for (int i = 1; i <= 8; i++) {
            assertThat(ask(client, "G", "41=a|11=a" + i + TERMS)).contains("|150=5|");
        }

        assertThat(cancelUnderTheWrongSymbol(client, "a1")).contains("|35=9|", "|39=0|");
    }

    @Test
    @KnownBug("own-live-order-called-rejected")
    void norIsOneWhoseShardHasBeenAwaySinceTheLogon() {
        ask(logOnByFix(Site.NORTH, 1), "D", "11=a" + TERMS);
        List.of(Site.values()).forEach(site -> venue.replica(site, 0).kill());

        assertThat(cancelUnderTheWrongSymbol(logOnByFix(Site.SOUTH, 1), "a")).doesNotContain("|39=8|");
    }

    private String cancelUnderTheWrongSymbol(TextCaller client, String id) {
        return ask(client, "F", "11=cancel-" + id + "|41=" + id + "|1=1|55=I2");
    }
}
