package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.KnownBug;
import halyard.fix.session.Logon;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.DirectoryChange;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which fills and busts drop copies and pages of fills have. Account 1 buys, and is the one that is withdrawn. */
final class WithdrawnAccountTest extends MarketScenario {
    private static final DirectoryChange.Edit WITHDRAW = new DirectoryChange.Withdraw(1, new AccountRanges.Range(1, 1));
    private static final DirectoryChange.Edit GIVE_BACK =
            new DirectoryChange.Grant(new Setting.Accounts(1, "firm", 1, 1));
    private static final Pattern CURSOR = Pattern.compile("\"cursor\":\"([^\"]+)\"");
    private static final Pattern ITEM = Pattern.compile("\\{\"type\":\"(fill|bust)\"[^{}]*}");

    private int nextSession = 1;

    @BeforeEach
    void restAnOrder() {
        venue.gateway(Site.NORTH).serveText();
        run(500);
        send(buy(1, "rests", 9, 90));
    }

    @Test
    void aDropCopyThatHadAFillHasItsBust() {
        TextCaller before = copy("");
        trade("s");
        changeDirectory(WITHDRAW);
        TextCaller after = copy("");

        command(trades().get(0));

        assertThat(buysHeardBy(before)).containsExactly("fill");
        assertThat(buysHeardBy(after)).containsExactly("bust");
    }

    @Test
    void pagesThatHadAFillHaveItsBust() {
        trade("s");
        String first = page("");
        changeDirectory(WITHDRAW);

        command(trades().get(0));

        assertThat(buysIn(first)).containsExactly("fill");
        assertThat(buysIn(page(cursorOf(first)))).containsExactly("bust");
    }

    @Test
    void neitherHasALaterFillOrItsBust() {
        changeDirectory(WITHDRAW);
        trade("s");
        String cursor = cursorOf(page(""));

        command(trades().get(0));

        assertThat(buysHeardBy(copy("|20030=Y"))).isEmpty();
        assertThat(buysIn(page(cursor))).isEmpty();
    }

    @Test
    void aPageThatPassesAnEarlierFillPassesItsBust() {
        trade("s");
        changeDirectory(WITHDRAW);

        command(trades().get(0));

        assertThat(buysIn(page(""))).isEmpty();
    }

    @Test
    @KnownBug("withdrawn-account-hides-bust")
    void soDoesTheNextPage() {
        trade("s");
        changeDirectory(WITHDRAW);
        String first = page("");

        command(trades().get(0));

        assertThat(buysIn(page(cursorOf(first)))).hasSameSizeAs(buysIn(first));
    }

    @Test
    @KnownBug("withdrawn-account-hides-bust")
    void andADropCopy() {
        trade("s");
        changeDirectory(WITHDRAW);

        command(trades().get(0));

        assertThat(buysHeardBy(copy("|20030=Y"))).isEmpty();
    }

    @Test
    @KnownBug("withdrawn-account-hides-bust")
    void pagesThatPassedALaterFillLackItsBustOnceTheAccountIsBack() {
        changeDirectory(WITHDRAW);
        trade("s");
        String cursor = cursorOf(page(""));
        changeDirectory(GIVE_BACK);

        command(trades().get(0));

        assertThat(buysIn(page(cursor))).isEmpty();
    }

    @Test
    @KnownBug("withdrawn-account-hides-bust")
    void pagesThatHadItThenHaveItsBustAfterAnotherWithdrawal() {
        changeDirectory(WITHDRAW);
        trade("s");
        changeDirectory(GIVE_BACK);
        String first = page("");
        changeDirectory(WITHDRAW);

        command(trades().get(0));

        assertThat(buysIn(page(cursorOf(first)))).hasSameSizeAs(buysIn(first));
    }

    /** Its order would be from before the directory, when an account could pass to another firm. */
    @Test
    void neitherHasAnotherFirmsAccount() {
        changeDirectory(new DirectoryChange.Grant(new Setting.Accounts(2, "rival", 100, 100)));
        trade("s");
        String cursor = cursorOf(page(""));
        var trade = (MarketControl.Bust) trades().get(0);
        var buyer = new MarketControl.Party(100, SessionKey.of(1, 1), ClientId.of("old"), 1);

        command(new MarketControl.Bust(
                1, trade.sequence(), 0, trade.position(), trade.epoch(), 90, 1, Side.SELL, buyer, trade.seller(), 0));

        TextCaller copy = copy("|20030=Y");
        assertThat(copy.heard).as("the seller's").contains("|150=H|");
        assertThat(buysHeardBy(copy)).containsExactly("fill");
        assertThat(buysIn(page(cursor))).isEmpty();
    }

    private void trade(String id) {
        send(sell(2, id, 1, 90));
    }

    private void send(Action order) {
        var session = new ReportLog(venue, Site.NORTH, nextSession++, Cursors.NONE);
        session.send(order);
        session.core.close();
        run(300);
    }

    private TextCaller copy(String more) {
        var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
        caller.fixTarget = Logon.DROP_COPY;
        run(5);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|20037=Y|554=" + SimulatedVenue.KEY + more);
        run(1000);
        return caller;
    }

    private String page(String query) {
        var caller = new TextCaller(venue, Site.NORTH);
        run(5);
        caller.get("/v1/fills?" + query);
        run(1000);
        return caller.heard.toString();
    }

    private static String cursorOf(String page) {
        return "cursor="
                + CURSOR.matcher(page).results().findFirst().orElseThrow().group(1);
    }

    private static List<String> buysIn(String page) {
        assertThat(page).startsWith("HTTP/1.1 200");
        return ITEM.matcher(page)
                .results()
                .filter(item -> item.group().contains("\"side\":\"buy\""))
                .map(item -> item.group(1))
                .toList();
    }

    private static List<String> buysHeardBy(TextCaller copy) {
        return Stream.of(copy.heard.toString().split("8=FIX"))
                .filter(report -> report.contains("|54=1|") && report.matches(".*\\|150=[FH]\\|.*"))
                .map(report -> report.contains("|150=F|") ? "fill" : "bust")
                .toList();
    }
}
