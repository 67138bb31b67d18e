package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a FIX session's next logon, at another gateway, brings again. */
final class ReplayedReportsTest extends FixScenario {
    @Test
    void onlyTheRejectedAmongManyConfirmedReports() {
        TextCaller client = logOnByFix(Site.NORTH, 1);
        for (int i = 0; i < 12; i++) {
            String heard = ask(client, "D", "11=o" + i + TERMS);
            if (i % 5 == 1) {
                client.sendFix(
                        1, "j", "372=8|380=5|45=" + valuesIn(heard, "8", 34).get(0));
            }
            confirm(client, heard);
        }
        for (int waitMs : new int[] {2000, REVOCABLE_MS}) {
            run(waitMs);
            confirm(client, client.heard.toString());
            run(500);
        }

        assertThat(valuesIn(heardAtTheNextLogon(), "8", 11)).containsExactly("o1", "o6", "o11");
    }

    /** It has no ExecID, so the client would take its first status as news. */
    @Test
    void aRefusalHasThePresentStatusOfAnOrderThatStayedOpen() {
        TextCaller client = logOnByFix(Site.NORTH, 1);
        ask(client, "D", "11=offer|1=2|55=I1|54=2|38=1|40=2|44=9");
        ask(client, "D", "11=bid|18=6" + TERMS);
        assertThat(ask(client, "G", "11=r|41=bid|1=1|55=I1|38=1|40=2|44=9")).contains("|35=9|", "|39=0|");
        ask(client, "D", "11=hit|1=2|55=I1|54=2|38=1|40=2|44=5");

        assertThat(valuesIn(heardAtTheNextLogon(), "9", 39)).containsExactly("2");
    }

    private String heardAtTheNextLogon() {
        TextCaller again = logOnByFix(Site.SOUTH, 1);
        run(1000);
        return again.heard.toString();
    }

    private static void confirm(TextCaller client, String heard) {
        valuesIn(heard, "1", 112).forEach(id -> client.sendFix(1, "0", "112=" + id));
    }

    private static List<String> valuesIn(String heard, String type, int tag) {
        Pattern field = Pattern.compile("\\|" + tag + "=([^|]*)");
        return Stream.of(heard.split("8=FIX"))
                .filter(message -> message.contains("|35=" + type + "|"))
                .flatMap(message -> field.matcher(message).results())
                .map(found -> found.group(1))
                .toList();
    }
}
