package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.DirectoryChange;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What FIX, HTTP and WebSocket clients are told of quotes, busts and risk limits. */
final class TextMarketTest extends MarketScenario {
    private static final String ORDER = "'account': 1, 'instrument': 'I1', 'side': 'buy', 'quantity': 1, 'price': 5";
    private static final String REPLAY_ALL = "|20030=Y";

    @BeforeEach
    void serveText() {
        venue.gateway(Site.NORTH).serveText();
        run(500);
    }

    @Test
    void anOrderWithAQuotesIdIsInvalid() {
        session(1).send(quote("q", 1, 90));
        TextCaller socket = connect(Service.HTTP);
        socket.becomeWebSocket();
        run(50);
        socket.sendMessage("'type': 'logon', 'session': 2, 'key': '" + SimulatedVenue.KEY + "'");
        run(300);

        socket.sendMessage("'type': 'new', 'client_id': 'q', " + ORDER);

        assertThat(post("q")).startsWith("HTTP/1.1 400").contains("a quote has had this ID");
        assertThat(socket.heard).contains("a quote has had this ID").doesNotContain("\"ack\"");
    }

    @Test
    void outcomesAndCausesAreExact() {
        TextCaller current = fix(2, "");
        current.sendFix(2, "D", "11=b|1=1|55=I1|54=1|38=1|40=2|44=5");
        run(100);
        command(
                new MarketControl.LimitRisk(
                        MarketControl.Authority.OPERATOR, 1, 1, 1, new MarketControl.RiskLimit(0, 0)),
                new MarketControl.Cancel(1, 1, ClientId.of("b"), 0));

        current.sendFix(2, "D", "11=d|1=1|55=I1|54=1|38=1|40=2|44=5");

        assertThat(post("e").replace('"', '\'')).contains("'outcome':'refused_risk'");
        assertThat(current.heard).contains("20016=OPERATOR", "20007=REFUSED_RISK");
    }

    @Test
    void aBustHasTheStateOfAQuotesSideFromBeforeTheLogon() {
        ReportLog maker = session(1);
        ReportLog other = session(2);
        other.send(buy(2, "meets-offer", 600, 100));
        maker.send(quote("q1", 1, 90));
        other.send(sell(2, "hits-bid", 7, 90), sell(2, "hits-again", 3, 90));
        maker.send(quote("q2", 1, 80));
        other.send(sell(2, "a", 5, 80), sell(2, "b", 495, 80), buy(2, "c", 2, 90), buy(2, "d", 4, 90));
        command(new MarketControl.Cancel(1, 1, ClientId.of("q2"), 0));
        maker.send(quote("q3", 1, 70));
        other.send(buy(2, "e", 1, 80), buy(2, "f", 8, 80));
        maker.core.close();
        TextCaller later = fix(1, "");
        List<Control> trades = trades();

        command(trades.get(0), trades.get(1), trades.get(3), trades.get(5), trades.get(7));

        List<String> busts = bustsHeardBy(later);
        assertThat(busts).hasSize(5);
        assertThat(busts.get(0)).contains("|11=q1|", "|54=2|", "|39=2|", "|151=0|14=0|");
        assertThat(busts.get(1)).contains("|11=q1|", "|54=1|", "|39=4|", "|151=0|14=3|6=90|");
        assertThat(busts.get(2)).contains("|11=q2|", "|54=1|", "|39=2|", "|151=0|14=495|6=80|");
        assertThat(busts.get(3)).contains("|11=q2|", "|54=2|", "|39=4|", "|151=0|14=4|6=90|");
        assertThat(busts.get(4)).contains("|11=q3|", "|54=2|", "|39=1|", "|151=591|14=8|6=80|");
    }

    @Test
    void aReplayedBustHasTheQuantitiesThatAnotherSessionsReplaceLeft() {
        ReportLog owner = session(1);
        owner.send(buy(1, "order", 9, 90));
        Action replace = buy(1, "smaller", 4, 90);
        replace.kind = ActionKind.REPLACE;
        replace.refId.setText("order");
        session(2).send(sell(2, "hit", 1, 90), replace);
        command(trades().get(0));
        owner.core.close();

        assertThat(bustsHeardBy(fix(1, REPLAY_ALL)))
                .singleElement()
                .asString()
                .contains("|11=smaller|", "|151=3|14=0|");
    }

    @Test
    void anEndedOrderKeepsItsStatusAndLatestIdWhenAllItsFillsAreBusted() {
        ReportLog owner = session(1);
        Action replace = buy(1, "smaller", 4, 90);
        replace.kind = ActionKind.REPLACE;
        replace.refId.setText("order");
        owner.send(buy(1, "order", 9, 90), replace);
        session(2).send(sell(2, "hit", 4, 90));
        owner.core.close();
        TextCaller later = fix(1, "");

        command(trades().get(0));
        later.sendFix(1, "F", "11=late|41=order|1=1|55=I1");
        run(300);

        assertThat(bustsHeardBy(later)).singleElement().asString().contains("|11=smaller|", "|39=2|", "|151=0|14=0|");
        assertThat(later.heard).contains("|11=late|41=smaller|39=2|");
    }

    @Test
    void aBustWhileItsSessionIsAwayCountsOnce() {
        ReportLog owner = session(1);
        owner.send(buy(1, "order", 100, 90));
        session(2).send(sell(2, "hit", 30, 90));
        owner.core.close();
        logOut(fix(1, ""), 1);
        command(trades().get(0));

        assertThat(bustsHeardBy(fix(1, ""))).singleElement().asString().contains("|38=70|", "|151=70|14=0|");
    }

    @Test
    void aBustOfAnOrderFromBeforeTheLogonHasItsPrices() {
        ReportLog owner = session(1);
        owner.send(buy(1, "order", 100, 90));
        session(2).send(sell(2, "a", 30, 90), sell(2, "b", 20, 90));
        owner.core.close();
        logOut(fix(1, ""), 1);
        TextCaller later = fix(1, "");
        command(trades().get(1));

        assertThat(bustsHeardBy(later)).singleElement().asString().contains("|38=80|40=2|44=90|151=50|14=30|6=90|");
    }

    @Test
    void theFirstOfTwoBustsDoesNotReopenAnOrderThatAnotherSessionCancelled() {
        ReportLog owner = session(1);
        owner.send(buy(1, "order", 100, 90));
        session(2).send(sell(2, "a", 30, 90), sell(2, "b", 20, 90), replace("order", "ends", 50, 90));
        command(trades().get(0), trades().get(1));
        owner.core.close();

        assertThat(bustsHeardBy(fix(1, REPLAY_ALL))).hasSize(2).allMatch(bust -> bust.contains("|39=4|"));
    }

    @Test
    void aBustHasItsOrderAsItLeftItHoweverLateItIsHeard() {
        ReportLog owner = session(1);
        ReportLog other = session(2);
        owner.send(buy(1, "order", 100, 90));
        other.send(sell(2, "a", 30, 90));
        owner.core.close();
        logOut(fix(1, ""), 1);
        command(trades().get(0));
        other.send(sell(2, "b", 20, 90), sell(2, "c", 5, 90));
        command(new MarketControl.Cancel(1, 1, ClientId.of("order"), 0));
        command(trades().get(1), trades().get(2));

        for (String logon : List.of("", REPLAY_ALL)) {
            TextCaller caller = fix(1, logon);
            for (String type : List.of("H", "D")) {
                assertThat(reportsHeardBy(caller, type))
                        .satisfiesExactly(
                                open -> assertThat(open).contains("|39=0|", "|38=70|40=2|44=90|151=70|14=0|"),
                                ended -> assertThat(ended).contains("|39=4|", "|38=50|40=2|44=90|151=0|14=5|6=90|"),
                                last -> assertThat(last).contains("|39=4|", "|38=45|40=2|44=90|151=0|14=0|"));
            }
            logOut(caller, 1);
        }
    }

    @Test
    void aSessionThatHeardAFillThroughItsReplaceHearsTheBust() {
        session(1).send(buy(1, "order", 100, 80), sell(2, "a", 30, 90));
        TextCaller replacer = fix(2, "");
        replacer.sendFix(2, "G", "11=moved|41=order|1=1|55=I1|54=1|38=100|40=2|44=95");
        run(100);
        command(trades().get(0));
        session(3).send(sell(2, "b", 30, 95));
        replacer.sendFix(2, "F", "11=ends|41=moved|1=1|55=I1");
        run(100);

        assertThat(bustsHeardBy(replacer)).singleElement().asString().contains("|11=moved|", "|151=70|14=0|");
        assertThat(reportsHeardBy(replacer, "4")).singleElement().asString().contains("|14=30|6=95|");
    }

    @Test
    void aBustThatASessionNeverHeardLeavesItNoStaleAveragePrice() {
        ReportLog owner = session(1);
        owner.send(sell(2, "a", 30, 90), buy(1, "order", 100, 95));
        TextCaller amender = fix(2, "");
        amender.sendFix(2, "G", "11=less|41=order|1=1|55=I1|54=1|38=99|40=2|44=95");
        run(100);
        command(trades().get(0));
        owner.send(sell(2, "b", 30, 95));
        amender.sendFix(2, "F", "11=ends|41=less|1=1|55=I1");
        run(100);

        assertThat(reportsHeardBy(amender, "4")).singleElement().asString().contains("|14=30|6=95|");
    }

    @Test
    void aBustHasItsOrdersStateThoughTheFirmHasLostTheAccount() {
        ReportLog maker = session(1);
        maker.send(quote("q", 1, 90));
        maker.send(sell(2, "a", 7, 90), sell(2, "b", 493, 90), buy(2, "c", 5, 100));
        maker.core.close();
        logOut(fix(1, ""), 1);
        changeDirectory(new DirectoryChange.Withdraw(1, new AccountRanges.Range(1, 1)));
        TextCaller later = fix(1, "");
        command(trades().get(0), trades().get(2));

        assertThat(post("refused")).contains("the account is not the firm's");
        assertThat(bustsHeardBy(later))
                .filteredOn(bust -> bust.contains("|11=q|"))
                .satisfiesExactly(
                        ended -> assertThat(ended).contains("|39=2|", "|151=0|14=493|"),
                        open -> assertThat(open).contains("|39=0|", "|151=595|14=0|"));
    }

    @Test
    void aFullGatewayKeepsATakerUntilItsLastFill() {
        SimulatedGateway full = venue.gateway(Site.SOUTH);
        full.limits().partOf("open FIX orders", 0);
        full.serveText();
        session(1).send(sell(2, "a", 1, 100), sell(2, "b", 1, 102), buy(1, "order", 2, 90));
        run(500);
        var caller = new TextCaller(venue, Site.SOUTH, Service.FIX);
        run(5);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY);
        run(1000);
        caller.sendFix(1, "G", "11=moved|41=order|1=1|55=I1|54=1|38=2|40=2|44=102");
        run(300);

        assertThat(reportsHeardBy(caller, "F"))
                .filteredOn(fill -> fill.contains("-T1|"))
                .singleElement()
                .asString()
                .contains("|11=moved|", "|14=2|6=101|");
    }

    private Action replace(String firstId, String id, long quantity, long price) {
        Action replace = buy(1, id, quantity, price);
        replace.kind = ActionKind.REPLACE;
        replace.refId.setText(firstId);
        return replace;
    }

    private void logOut(TextCaller caller, int session) {
        caller.sendFix(session, "5", "58=bye");
        run(3000);
    }

    private static List<String> bustsHeardBy(TextCaller caller) {
        return reportsHeardBy(caller, "H");
    }

    private static List<String> reportsHeardBy(TextCaller caller, String execType) {
        return Stream.of(caller.heard.toString().split("8=FIX"))
                .filter(message -> message.contains("|150=" + execType + "|"))
                .toList();
    }

    private String post(String id) {
        TextCaller caller = connect(Service.HTTP);
        caller.post("", "'client_id': '" + id + "', " + ORDER);
        run(300);
        return caller.heard.toString();
    }

    private TextCaller fix(int session, String more) {
        TextCaller caller = connect(Service.FIX);
        caller.sendFix(session, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY + more);
        run(300);
        return caller;
    }

    private TextCaller connect(Service service) {
        var caller = new TextCaller(venue, Site.NORTH, service);
        run(5);
        return caller;
    }

    private ReportLog session(int number) {
        return new ReportLog(venue, Site.NORTH, number, Cursors.NONE);
    }
}
