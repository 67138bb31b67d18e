package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class OverlappingHttpRequestsTest extends PlainScenario {
    private static final Pattern REPEAT = Pattern.compile("\"repeat\":(\\w+)");

    @Test
    void ofOneIdAtTwoGatewaysTheSecondIsARepeat() {
        TextCaller north = openSessionIn(Site.NORTH);
        TextCaller south = openSessionIn(Site.SOUTH);
        for (int pauseMs : List.of(10, 20, 40, 80, 160, 320)) {
            venue.gateway(Site.SOUTH).loop().pause();
            buy(south, "twice" + pauseMs);
            buy(north, "twice" + pauseMs);
            run(pauseMs);
            assertThat(takeRepeatFlags(north)).containsExactly(false);
            venue.gateway(Site.SOUTH).loop().resume();
            run(1000);

            assertThat(takeRepeatFlags(south)).as("after %d ms", pauseMs).containsExactly(true);
        }
    }

    @Test
    void ofThreeWithOneNewIdOnlyTheFirstIsNoRepeat() {
        TextCaller west = openSessionIn(Site.WEST);
        // The report comes through West's replica, so the primary's repeats pass it.
        venue.replica(Site.WEST, 0).loop().pause();
        for (int i = 0; i < 3; i++) {
            buy(west, "thrice");
        }
        run(2000);

        assertThat(takeRepeatFlags(west)).containsExactly(false, true, true);
    }

    private TextCaller openSessionIn(Site site) {
        venue.gateway(site).serveText();
        run(500);
        var caller = new TextCaller(venue, site);
        run(5);
        buy(caller, "opens in " + site);
        run(1000);
        assertThat(takeRepeatFlags(caller)).containsExactly(false);
        return caller;
    }

    private static void buy(TextCaller caller, String id) {
        caller.post(
                "",
                "'session': 10, 'account': 1, 'instrument': 'I1', 'side': 'buy', 'quantity': 5, 'price': 1, 'client_id': '"
                        + id + "'");
    }

    private static List<Boolean> takeRepeatFlags(TextCaller caller) {
        String answers = caller.heard.toString();
        caller.heard.setLength(0);
        return REPEAT.matcher(answers)
                .results()
                .map(flag -> Boolean.valueOf(flag.group(1)))
                .toList();
    }
}
