package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A FIX session's mark takes a rejected replace's ID for stored. Later rejects push it out, and no mark follows. */
final class EvictedFailedIdsTest extends PlainScenario {
    private static final String REPLACE = "41=a|1=1|55=I1|40=2|38=1|44=6|11=";
    private static final int MORE_THAN_A_LOG_HOLDS = 150;

    @Test
    void theNextGatewayAsksForItAgain() {
        TextCaller client = logOnByFix(Site.NORTH, 1);
        int oldest = confirmAReject(client);
        pushItOut(client);

        assertItIsAskedFor(oldest, logOnByFix(Site.SOUTH, client.nextFixNumber));
    }

    @Test
    void evenIfAnEarlierConnectionStoredIt() {
        TextCaller first = logOnByFix(Site.NORTH, 1);
        int oldest = confirmAReject(first);
        TextCaller second = logOnByFix(Site.SOUTH, first.nextFixNumber);
        int next = second.nextFixNumber;
        second.nextFixNumber = Integer.parseInt(lastValue(second, 789));
        assertThat(second.nextFixNumber).isGreaterThan(oldest);
        fillGap(second, next);
        pushItOut(second);

        assertItIsAskedFor(oldest, logOnByFix(Site.WEST, second.nextFixNumber));
    }

    @Test
    void thePageThatPushedItOutCanBeRead() {
        TextCaller first = logOnByFix(Site.NORTH, 1);
        confirmAReject(first);
        pushItOut(first);
        String latest = "r" + (first.nextFixNumber - 1);
        assertThat(lastValue(first, 379)).isEqualTo(latest);

        TextCaller second = logOnByFix(Site.SOUTH, 1);
        second.sendFix(1, "F", "11=c|1=1|55=I1|41=" + latest);
        run(500);

        assertThat(second.heard).contains("|11=c|150=4|");
    }

    private int confirmAReject(TextCaller client) {
        client.sendFix(1, "D", "11=a|1=1|55=I1|54=1|38=1|40=2|44=5");
        run(100);
        Operator.changeRules(venue, venue.primaryOf(0).orElseThrow(), List.of(new Setting.Rate(1, 1)), answer -> {});
        confirm(client);
        int number;
        do {
            number = client.nextFixNumber;
            replace(client);
        } while (client.heard.indexOf("|35=j|") < 0);
        confirm(client);
        confirm(client);
        return number;
    }

    private void pushItOut(TextCaller client) {
        for (int i = 0; i < MORE_THAN_A_LOG_HOLDS; i++) {
            replace(client);
        }
    }

    private void assertItIsAskedFor(int oldest, TextCaller client) {
        int next = client.nextFixNumber;
        client.nextFixNumber = Integer.parseInt(lastValue(client, 789));
        assertThat(client.nextFixNumber).isLessThanOrEqualTo(oldest);
        fillGap(client, oldest);
        client.sendFix(1, "G", "43=Y|122=20260101-00:00:00|" + REPLACE + "r" + oldest);
        fillGap(client, next);

        client.sendFix(1, "F", "11=c|1=1|55=I1|41=r" + oldest);
        run(500);
        assertThat(client.heard).contains("|11=c|150=4|");
    }

    private void replace(TextCaller client) {
        client.sendFix(1, "G", REPLACE + "r" + client.nextFixNumber);
        run(20);
    }

    private void confirm(TextCaller client) {
        run(1500);
        client.sendFix(1, "0", "112=" + lastValue(client, 112));
        run(100);
    }

    private static void fillGap(TextCaller client, int next) {
        if (client.nextFixNumber < next) {
            client.sendFix(1, "4", "43=Y|122=20260101-00:00:00|123=Y|36=" + next);
            client.nextFixNumber = next;
        }
    }

    private TextCaller logOnByFix(Site site, int number) {
        venue.gateway(site).serveText();
        run(500);
        var client = new TextCaller(venue, site, Service.FIX);
        run(5);
        client.nextFixNumber = number;
        client.sendFix(1, "A", "98=0|108=30|789=" + (number * 1000) + "|554=" + SimulatedVenue.KEY);
        run(1000);
        assertThat(client.heard).contains("|35=A|");
        return client;
    }

    private static String lastValue(TextCaller client, int tag) {
        return Pattern.compile("\\|" + tag + "=([^|]*)")
                .matcher(client.heard)
                .results()
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .group(1);
    }
}
