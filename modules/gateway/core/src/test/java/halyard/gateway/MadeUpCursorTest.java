package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.reports.Cursor;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** A cursor that the venue never gave out must be refused, or must cost its session no report. */
class MadeUpCursorTest {
    private static final int REPORTS = 10;

    private final TestVenue venue = new TestVenue(Site.SOUTH);

    @Test
    void aTrueCursorMissesNothing() {
        assertRefusedOrToldAll(new Cursor(0, venue.shard.position, 0));
    }

    @Test
    void aPositionThatTheShardPassesOnlyAfterTheLogonHidesNoReport() {
        assertRefusedOrToldAll(new Cursor(0, venue.shard.position + REPORTS / 2, 0));
    }

    @Test
    void aReportNumberThatTheSessionNeverReachedHidesNoReport() {
        assertRefusedOrToldAll(new Cursor(0, venue.shard.position, 1000));
    }

    @Test
    void aReportNumberThatTheSessionReachesOnlyAfterTheLogonIsRefused() {
        RawClient client = venue.logOn(1, new Cursor(0, venue.shard.position, 1));
        venue.run(500);
        venue.restElsewhere(1, "order", 1);
        venue.run(20);

        assertThat(client.answers).containsExactly("close BAD_CURSOR");
    }

    @Test
    void aReportNumberThatHidesTheReplayIsRefusedThoughNoReportFollows() {
        long position = venue.shard.position;
        venue.restElsewhere(1, "order", REPORTS);
        RawClient client = venue.logOn(1, new Cursor(0, position, REPORTS + 1));
        venue.run(50);

        assertThat(client.answers).containsExactly("close BAD_CURSOR");
    }

    private void assertRefusedOrToldAll(Cursor cursor) {
        RawClient client = venue.logOn(1, cursor);
        venue.run(500);
        venue.restElsewhere(1, "order", REPORTS);
        venue.run(3000);

        assertThat(client.answers)
                .satisfiesAnyOf(
                        answers -> assertThat(answers).last().isEqualTo("close BAD_CURSOR"),
                        answers -> assertThat(answers).hasSize(REPORTS));
    }
}
