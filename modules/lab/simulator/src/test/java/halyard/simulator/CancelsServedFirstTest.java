package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real replicas are sent more orders than they can take, and the flooding session and a quiet one cancel meanwhile. */
final class CancelsServedFirstTest extends PlainScenario {
    private static final int CANCELS = 20;
    private static final int ORDERS_A_MS = 20;

    @ParameterizedTest
    @EnumSource(Site.class)
    void noCancelIsShedAndTheyPassOrdersThatWereSentEarlier(Site gateway) {
        PlainClient loud = logOn(gateway, 1);
        PlainClient quiet = logOn(gateway, 2);
        for (int i = 0; i < CANCELS; i++) {
            loud.buy("loud" + i);
            quiet.buy("quiet" + i);
            run(100);
        }
        venue.replica(Site.NORTH, 0).loop().setSlowness(300);

        for (int i = 0; i < CANCELS; i++) {
            for (int ms = 0; ms < 10; ms++) {
                run(1);
                for (int order = 0; order < ORDERS_A_MS; order++) {
                    loud.buy("flood" + i + "-" + ms + "-" + order);
                }
            }
            loud.cancel("cancel" + i, "loud" + i);
            quiet.cancel("quiet-cancel" + i, "quiet" + i);
        }
        run(2000);

        assertThat(loud.heard).anyMatch(line -> line.matches("flood.* OVERLOAD"));
        for (int i = 0; i < CANCELS; i++) {
            assertThat(loud.heard).contains("cancel" + i + " CANCELLED");
            assertThat(quiet.heard).contains("quiet-cancel" + i + " CANCELLED");
        }
        List<String> behindFirstCancel = loud.heard.subList(loud.heard.indexOf("cancel0 CANCELLED"), loud.heard.size());
        assertThat(behindFirstCancel).anyMatch(line -> line.matches("flood0-.* RESTED"));
    }
}
