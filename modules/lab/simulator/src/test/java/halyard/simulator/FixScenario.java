package halyard.simulator;

import halyard.orders.Site;
import halyard.venue.Service;

/** Two shards, for stories about FIX session 1. The first has the instrument I1. */
abstract class FixScenario extends PlainScenario {
    static final String TERMS = "|1=1|55=I1|54=1|38=1|40=2|44=5";
    /** A confirmed report comes again if its connection breaks sooner. */
    static final int REVOCABLE_MS = 11_000;

    @Override
    int shardCount() {
        return 2;
    }

    final String ask(TextCaller client, String type, String fields) {
        client.heard.setLength(0);
        client.sendFix(1, type, fields);
        run(500);
        return client.heard.toString();
    }

    final TextCaller logOnByFix(Site site, int session) {
        serveFix(site);
        var client = new TextCaller(venue, site, Service.FIX);
        run(5);
        client.sendFix(session, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY);
        venue.await("the logon", 5 * SimulatedVenue.SECOND, () -> client.heard.indexOf("|35=A|") >= 0);
        return client;
    }
}
