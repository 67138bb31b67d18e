package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Site;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas send only the topics that were asked for, so a new reader must get nothing that was cut before it came. */
class ExcerptsTest {
    private static final Cursor START = new Cursor(0, 0, 0);
    private static final int REPORTS = 5000;

    private final TestVenue venue = new TestVenue(Site.WEST, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica local = venue.shard.in(Site.WEST);

    @BeforeEach
    void cutExcerpts() {
        venue.shard.replicas.forEach(replica -> replica.cutsExcerpts = true);
    }

    @Test
    void whatIsLeftOfAnEarlierStreamIsNotTakenForTheNewOne() {
        local.stalled = true;
        venue.restElsewhere(2, "other", 1);
        venue.run(2000);
        assertThat(local.isFollowed()).isFalse();
        RawClient client = venue.logOn(1);
        venue.run(500);

        local.sendsLateEvents = true;
        local.stalled = false;
        venue.restElsewhere(1, "own", 1);
        venue.run(2000);

        assertThat(local.isFollowed()).isTrue();
        assertThat(local.linksClosed).isZero();
        assertThat(client.reportNumbers).containsExactly(1L);
    }

    @Test
    void aSessionThatJoinsAReplayUnderWayGetsAllItsReports() {
        venue.restElsewhere(1, "first", REPORTS);
        var between = new Cursor(0, venue.shard.position, 0);
        venue.restElsewhere(2, "second", REPORTS);
        venue.restartGateway();
        RawClient first = venue.connect();
        RawClient second = venue.connect();

        first.logOn(TestVenue.KEY, 1, START);
        assertThat(venue.world.runUntil(() -> local.pagesRead > 0, 100 * TestVenue.MS))
                .isTrue();
        // Or the replay would be over before the second logon is.
        local.holdsPages = true;
        second.logOn(TestVenue.KEY, 2, between);
        venue.run(150);
        local.holdsPages = false;
        venue.run(1000);

        List<Long> all = LongStream.rangeClosed(1, REPORTS).boxed().toList();
        assertThat(first.reportNumbers).isEqualTo(all);
        assertThat(second.reportNumbers).isEqualTo(all);
    }
}
