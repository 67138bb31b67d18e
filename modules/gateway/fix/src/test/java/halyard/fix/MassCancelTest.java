package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MassCancelTest extends SharedVenue {
    @Test
    void eachScopeTakesItsOwnOrdersAndNoOtherFirms() {
        String one = venue().newSymbol();
        String two = venue().newSymbol();
        try (var client = venue().trader(NORTH);
                var colleague = venue().trader(SOUTH);
                var rival = RawClient.loggedOn(venue().address(NORTH), TestVenue.RIVAL_KEY, client.session)) {
            client.ask(order("a", 1, one, "buy", "1", "5"));
            client.ask("35=G|11=a2|41=a|38=2|44=5|40=2|1=1|55=" + one);
            client.ask(order("b", 1, two, "buy", "1", "5"));
            colleague.ask(order("c", 2, one, "buy", "1", "5"));
            colleague.ask(order("d", 3, one, "buy", "1", "5"));
            rival.ask("35=q|11=m|530=7|1=1").has("35=r|531=0").says("not the firm's");
            rival.ask("35=q|11=m|530=7").has("35=r|531=7|533=0");
            rival.ask("35=q|11=m|530=7|20011=0").has("35=r|533=0");
            rival.ask(order("r", 200, one, "buy", "1", "5"));

            client.ask("35=q|11=m1|530=1|55=" + one).has("150=4|39=4|11=a2|41=|38=2.0|20016=MASS_CANCEL");
            client.next().has("35=r|11=m1|531=1|533=1|97=|55=" + one);
            client.ask("35=q|11=m2|530=7").has("150=4|11=b");
            client.next().has("35=r|531=7|533=1");
            client.ask("35=q|11=m3|530=7|1=2").has("35=r|533=1");
            colleague.next().has("150=4|11=c");
            client.ask("35=q|11=m4|530=1|20011=0|55=" + one).has("35=r|533=1");
            colleague.next().has("150=4|11=d");

            client.ask(order("later", 1, one, "buy", "1", "5"));
            client.ask("35=q|11=m1|530=1|55=" + one).has("35=r|533=1|97=Y");
            client.ask("35=H|11=later|54=1|1=1|55=" + one).has("39=0");
            rival.ask("35=H|11=r|54=1|1=200|55=" + one).has("39=0");
        }
    }

    @Test
    void aScopeThatIsUnclearCancelsNothing() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 9, symbol, "buy", "1", "5"));
            client.ask("35=q|11=m|530=7|55=" + symbol).has("35=r|531=0").says("takes no Symbol");
            client.ask("35=q|11=m|530=7|54=2").has("35=3|371=54");
            client.ask("35=q|11=m|530=7|1=9|20011=0").has("35=r|531=0").says("not both");
            client.ask("35=q|11=m|530=1|55=NOPE").has("35=r|531=0|532=1");
            client.ask("35=q|11=m|530=1").has("35=3|371=55");
            client.ask("35=q|11=m|530=3").has("35=3|371=530");
            client.ask("35=F|11=c|41=a|1=9|55=" + symbol).has("150=4|20016=");
        }
    }

    @Test
    void aSessionThatAskedLosesItsOrdersWhenItLeavesOrFallsSilent() {
        String symbol = venue().newSymbol();
        try (var copy = new RawClient(venue().address(SOUTH), 1);
                var silent = guarded("1")) {
            copy.target = "HALYARD-COPY";
            copy.logOn(ACME_KEY, "141=Y").has("35=A|20033=Y");
            var leaver = guarded("30");
            leaver.ask(order("left", 1, symbol, "buy", "1", "5")).has("150=0");
            silent.ask(order("silent", 1, symbol, "buy", "1", "5")).has("150=0");
            leaver.close();

            List<Received> cancels = new ArrayList<>();
            while (cancels.size() < 2) {
                Received report = copy.next();
                if (report.get(150).equals("4")) {
                    cancels.add(report.has("20016=DISCONNECT"));
                }
            }
            assertThat(cancels).map(report -> report.get(11)).containsExactlyInAnyOrder("left", "silent");
            try (var again = new RawClient(venue().address(SOUTH), leaver.session)) {
                again.logOn(ACME_KEY, "141=Y").has("35=A|20033=");
                again.next().has("150=0|11=left");
                again.next().has("150=4|11=left|20016=DISCONNECT");
            }
        }
    }

    private RawClient guarded(String heartbeatSeconds) {
        var client = new RawClient(venue().address(NORTH), venue().newSession());
        client.confirms = false;
        client.ask("35=A|98=0|20032=500|554=" + ACME_KEY + "|108=" + heartbeatSeconds)
                .has("35=A|20032=500");
        return client;
    }
}
