package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Era;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client whose cursor needs history that can't be read is told so, and its cursor stays good. */
class UnreadableHistoryTest {
    private static final int REPORTS = 2000;
    private static final Cursor START = new Cursor(0, 0, 0);

    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica replica = venue.shard.in(Site.NORTH);

    @BeforeEach
    void makeHistory() {
        venue.restElsewhere(1, "order", REPORTS);
        venue.restartGateway();
        venue.run(100);
        replica.unreadableBefore = 100;
    }

    @Test
    void aSessionIsToldAfterTenSecondsAndMissesNothingOnceItCanBeRead() {
        RawClient client = venue.logOn(1, START);
        venue.run(9000);
        assertThat(client.answers).isEmpty();
        venue.run(2000);
        assertThat(client.answers).containsExactly("close UNAVAILABLE");

        RawClient again = venue.logOn(1, START);
        venue.run(5000);
        replica.unreadableBefore = 0;
        venue.run(11_000);

        assertThat(again.answers).hasSize(REPORTS);
    }

    @Test
    void aFeedIsToldToo() {
        RawClient client = venue.logOn(0);
        client.subscribe(false, List.of(), START);
        venue.run(11_000);

        assertThat(client.answers).last().isEqualTo("close UNAVAILABLE");
    }

    @Test
    void aCursorThatCannotBeCheckedAgainstItsEraIsToldToo() {
        venue.shard.epoch = Era.firstEpochAfter(venue.shard.epoch);
        venue.shard.lead(Site.NORTH);
        venue.run(500);

        RawClient client = venue.logOn(1, new Cursor(0, 50, 0));
        venue.run(11_000);

        assertThat(client.answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    void aReaderOfTheSameFirmThatStartsPastItDoesNotWait() {
        venue.logOn(2, START);
        venue.run(100);

        RawClient later = venue.logOn(1, new Cursor(0, venue.shard.position - REPORTS / 2, 0));
        venue.run(1000);

        assertThat(later.answers).hasSize(REPORTS / 2);
    }
}
