package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.Site;
import halyard.venue.Service;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An order was replaced twice under 0.1.0, and no primary has restored its trail since the upgrade. */
final class OldOrdersTest extends MarketScenario {
    private static final String BOOK = "|1=1|55=I1|54=1";

    OldOrdersTest() {
        venue.replicas.forEach(each -> each.replica().writeAtLevel(FeatureLevel.FIRST));
    }

    @BeforeEach
    void replaceAndUpgrade() {
        venue.gateway(Site.NORTH).serveText();
        run(3000);
        send(1, buy(1, "first", 100, 90), amend(ActionKind.REPLACE, "second"), amend(ActionKind.REPLACE, "latest"));
        command(new LevelRaise(FeatureLevel.CURRENT));
    }

    @Test
    void theRepeatOfAReplaceNamesTheOneBeforeIt() {
        restoreTrails();
        TextCaller caller = logOn("");

        caller.sendFix(1, "G", "97=Y|11=latest|41=second" + BOOK + "|38=100|40=2|44=91|59=1");
        run(1000);

        assertThat(report(caller, "|150=5|")).contains("|11=latest|", "|41=second|");
    }

    @Test
    void itsFirstFillHasItsLatestIdLiveAndInAReplayAfterTheTrailsAreRestored() {
        TextCaller live = logOn("");
        send(2, sell(2, "hit", 30, 91));
        run(1000);
        assertThat(report(live, "|150=F|")).contains("|11=latest|");

        restoreTrails();

        assertThat(report(logOn("|20030=Y"), "|150=F|")).contains("|11=latest|");
    }

    @Test
    void soHasItsBust() {
        TextCaller live = logOn("");
        send(2, sell(2, "hit", 30, 91));
        command(trades().get(0));
        run(1000);

        assertThat(report(live, "|150=H|")).contains("|11=latest|");
    }

    @Test
    void soHasItsCancel() {
        TextCaller live = logOn("");
        live.sendFix(1, "F", "11=cancel|41=latest" + BOOK);
        run(1000);
        assertThat(report(live, "|150=4|")).contains("|41=latest|");
    }

    @Test
    void soHasARefusalLongAfterItHasEnded() {
        send(3, amend(ActionKind.CANCEL, "cancel"));
        restoreTrails();
        TextCaller caller = logOn("");

        caller.sendFix(1, "F", "11=late|41=first" + BOOK);
        run(1000);

        assertThat(report(caller, "|35=9|")).contains("|41=latest|");
    }

    /** A primary looks for them when its epoch begins. */
    private void restoreTrails() {
        venue.replicas.forEach(Scenario::restartProcess);
        run(8000);
    }

    private TextCaller logOn(String options) {
        var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
        run(5);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY + options);
        run(2000);
        return caller;
    }

    private static String report(TextCaller caller, String sign) {
        String heard = caller.heard.toString();
        assertThat(heard).contains(sign);
        int at = heard.lastIndexOf(sign);
        return heard.substring(heard.lastIndexOf("8=FIX", at), heard.indexOf("|10=", at) + 1);
    }

    private void send(int number, Action... actions) {
        var session = new ReportLog(venue, Site.NORTH, number, Cursors.NONE);
        session.send(actions);
        session.core.close();
        run(100);
    }

    private static Action amend(ActionKind kind, String id) {
        Action amendment = buy(1, id, 100, 91);
        amendment.kind = kind;
        amendment.refId.setText("first");
        return amendment;
    }
}
