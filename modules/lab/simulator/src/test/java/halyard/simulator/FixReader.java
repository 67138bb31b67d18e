package halyard.simulator;

import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One FIX connection of session 1 that only reads. It says nothing after its Logon until it is told to. */
final class FixReader {
    private static final Pattern TEST_REQUEST = Pattern.compile("\\|112=([^|]+)\\|");
    private static final Pattern CLIENT_ID = Pattern.compile("\\|11=([^|]+)\\|");
    private static final Pattern REPORT_NUMBER = Pattern.compile("\\|35=8\\|.*?\\b34=(\\d+)\\|");

    private final TextCaller caller;
    private int answeredUpTo;

    FixReader(SimulatedVenue venue, Site site, int zone, String moreOfLogon) {
        caller = new TextCaller(venue, site, Service.FIX, zone);
        venue.world.runFor(200 * SimulatedVenue.MS);
        caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY + moreOfLogon);
    }

    String heard() {
        return caller.heard.toString();
    }

    boolean isAnswered() {
        return heard().contains("|35=A|");
    }

    boolean isLoggedOut() {
        return heard().contains("|35=5|");
    }

    /** Of the reports that it has had. */
    List<String> clientIds() {
        return CLIENT_ID.matcher(heard()).results().map(found -> found.group(1)).toList();
    }

    /** That takes back every receipt that it has given. */
    void askForAllAgain() {
        caller.sendFix(1, "2", "7=1|16=0");
    }

    void rejectLastReport() {
        String number = REPORT_NUMBER
                .matcher(heard())
                .results()
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .group(1);
        caller.sendFix(1, "j", "372=8|380=4|45=" + number);
    }

    void close() {
        caller.close();
    }

    /** Returns whether there were any. */
    boolean answerTestRequests() {
        Matcher request = TEST_REQUEST.matcher(heard());
        int before = answeredUpTo;
        while (!isLoggedOut() && request.find(answeredUpTo)) {
            answeredUpTo = request.end();
            caller.sendFix(1, "0", "112=" + request.group(1));
        }
        return answeredUpTo > before;
    }
}
