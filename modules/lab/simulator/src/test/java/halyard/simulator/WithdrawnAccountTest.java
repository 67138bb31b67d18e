package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fix.session.Logon;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.DirectoryChange;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firm hears what becomes of the orders that its sessions sent. Account 1 buys, and is the one that is withdrawn. */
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
    void aSessionHasTheFillsFromAWithdrawalThatWasUndone() {
        TextCaller session = logOn("HALYARD", "");
        changeDirectory(WITHDRAW);
        trade("s");
        changeDirectory(GIVE_BACK);
        trade("t");

        assertThat(buysHeardBy(session))
                .as("of the connection that the change ended")
                .isEmpty();
        assertThat(buysHeardBy(logOn("HALYARD", ""))).containsExactly("fill", "fill");
    }

    /** The account is Withdrawn or Given back around a Trade, a reader's first Look and the Bust. */
    @ParameterizedTest
    @ValueSource(strings = {"TLWB", "WTLB", "TWLB", "TWBL", "WTLGB", "WTGLWB"})
    void everyReaderHasBothAFillAndItsBust(String story) {
        String first = "";
        for (int step = 0; step < story.length(); step++) {
            switch (story.charAt(step)) {
                case 'W' -> changeDirectory(WITHDRAW);
                case 'G' -> changeDirectory(GIVE_BACK);
                case 'T' -> trade("s");
                case 'L' -> first = page("");
                default -> command(trades().get(0));
            }
        }

        assertThat(buysIn(first + page(cursorOf(first)))).containsExactly("fill", "bust");
        assertThat(buysHeardBy(logOn(Logon.DROP_COPY, "|20030=Y"))).containsExactly("fill", "bust");
        assertThat(buysHeardBy(logOn("HALYARD", "|20030=Y"))).containsExactly("fill", "bust");
    }

    @Test
    void aDropCopyThatHadAFillHasItsBust() {
        TextCaller before = logOn(Logon.DROP_COPY, "");
        trade("s");
        changeDirectory(WITHDRAW);
        TextCaller after = logOn(Logon.DROP_COPY, "");

        command(trades().get(0));

        assertThat(buysHeardBy(before)).containsExactly("fill");
        assertThat(buysHeardBy(after)).as("the fill was never confirmed").containsExactly("fill", "bust");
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

    private TextCaller logOn(String target, String more) {
        var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
        caller.fixTarget = target;
        run(5);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY + more);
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
