package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sessions that come back with old cursors share their passes over the history. */
class CrowdCatchUpTest {
    private static final int SESSIONS = 200;
    private static final int REPORTS = 400;
    private static final Cursor START = new Cursor(0, 0, 0);
    private static final List<Long> ALL =
            LongStream.rangeClosed(1, REPORTS).boxed().toList();

    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica replica = venue.shard.in(Site.NORTH);
    private int pagesInAPass;

    @BeforeEach
    void makeHistory() {
        for (int round = 0; round < REPORTS; round++) {
            for (int session = 1; session <= SESSIONS; session++) {
                venue.restElsewhere(session, session + "-" + round + "-", 1);
            }
        }
        venue.restartGateway();
        venue.logOn(SESSIONS, START);
        venue.run(1000);
        pagesInAPass = replica.pagesRead;
        replica.pagesRead = 0;
    }

    @Test
    void thoughTheyTrickleIn() {
        var crowd = new ArrayList<RawClient>();
        for (int session = 1; session < SESSIONS; session++) {
            crowd.add(venue.connect());
            crowd.get(session - 1).logOn(TestVenue.KEY, session, START);
            venue.world.runFor(TestVenue.MS / 20);
        }
        venue.run(2000);

        assertThat(crowd).allSatisfy(client -> assertThat(client.reportNumbers).isEqualTo(ALL));
        assertThat(replica.pagesRead).isLessThan(4 * pagesInAPass);
    }

    @Test
    void oneThatLogsOnAgainAndAgainHoldsNobodyBackForLong() {
        RawClient patient = venue.connect();
        patient.logOn(TestVenue.KEY, 1, START);

        while (patient.reportNumbers.size() < REPORTS && replica.pagesRead < 6 * pagesInAPass) {
            venue.logOn(2, START);
        }

        assertThat(patient.reportNumbers).isEqualTo(ALL);
    }
}
