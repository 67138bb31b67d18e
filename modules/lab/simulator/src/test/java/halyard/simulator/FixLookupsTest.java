package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** FIX answers that wait for a replica to look an order up. */
final class FixLookupsTest extends PlainScenario {
    private static final Pattern MESSAGE = Pattern.compile("8=FIX.*?\\|10=\\d+\\|");
    private static final String LOGON = "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY;
    private static final int CANCELS = 6;

    private static final int WESTS_ROUND_TRIP_MS = 70;

    private static final int STORM = 12_000;
    private static final int CANCELS_A_MILLISECOND = 20;

    @Override
    ReplicaSettings settings() {
        return withARealCredit();
    }

    @Test
    void cancelsOfAnEndedOrderTakeOneRoundTripFromWest() {
        assertLateCancelsAreAnswered(CANCELS, WESTS_ROUND_TRIP_MS * 3 / 2);
    }

    @Test
    void eachOfAStormOfThemIsToldTheOrdersStatusOnce() {
        venue.gateway(Site.WEST).restartWith(GatewaySettings.DEFAULT);
        assertLateCancelsAreAnswered(STORM, 2000);
    }

    private void assertLateCancelsAreAnswered(int cancels, long withinMs) {
        TextCaller owner = logOnByFix(Site.NORTH, 1);
        owner.sendFix(1, "D", "11=gone|1=1|55=I1|54=1|38=1|40=2|44=1|59=3");
        run(500);
        assertThat(takeMessages(owner)).anyMatch(report -> report.contains("|39=4|"));
        TextCaller late = logOnByFix(Site.WEST, 2);

        late.sendFix(2, "D", "11=opens|1=1|55=I1|54=1|38=1|40=2|44=1");
        run(500);

        for (int i = 1; i <= cancels; i++) {
            late.sendFix(2, "F", "11=c" + i + "|41=gone|1=1|55=I1|54=1");
            if (i % CANCELS_A_MILLISECOND == 0) {
                run(1);
            }
        }
        run(withinMs);

        assertThat(takeMessages(late))
                .filteredOn(message -> message.contains("|11=c") || message.contains("|379=c"))
                .allMatch(answer -> answer.contains("|35=9|") && answer.contains("|39=4|"))
                .map(answer -> answer.replaceAll(".*\\|11=(\\w+).*", "$1"))
                .hasSize(cancels)
                .doesNotHaveDuplicates();
    }

    @Test
    void nothingWithTheOldNumbersFollowsAReset() {
        TextCaller client = logOnByFix(Site.NORTH, 1);
        venue.replicas.forEach(replica -> replica.loop().pause());
        client.sendFix(1, "D", "11=offTick|1=1|55=I1|54=1|38=1|40=2|44=5.01");
        client.sendFix(1, "1", "112=read");
        run(5);
        assertThat(takeMessages(client)).singleElement().asString().contains("|112=read|");

        client.nextFixNumber = 1;
        client.sendFix(1, "A", LOGON);
        run(5000);

        // The lookup fails first, and then the logon.
        assertThat(takeMessages(client)).first().asString().contains("|35=5|", "|34=1|");
    }

    private TextCaller logOnByFix(Site site, int session) {
        venue.gateway(site).serveText();
        run(500);
        var caller = new TextCaller(venue, site, Service.FIX);
        run(5);
        caller.sendFix(session, "A", LOGON);
        run(1000);
        assertThat(takeMessages(caller)).first().asString().contains("|35=A|");
        return caller;
    }

    private static List<String> takeMessages(TextCaller caller) {
        String heard = caller.heard.toString();
        caller.heard.setLength(0);
        return MESSAGE.matcher(heard).results().map(MatchResult::group).toList();
    }
}
