package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Site;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One firm's feeds, replays and snapshots leave room for orders, and for other firms. */
class NoisyReadersTest {
    private static final int CROWD = 60;

    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final RawClient quiet = venue.logOn(TestVenue.OTHER_KEY, 0);

    @Test
    void slowReadersOfSnapshotsLeaveAnotherFirmItsOwn() {
        venue.restElsewhere(2, "m", 100_000);
        venue.run(100);
        for (RawClient reader : crowd(12)) {
            reader.subscribe(true, List.of(1));
            venue.world.runFor(TestVenue.MS / 100);
            reader.loop.pause();
        }
        venue.run(300);

        quiet.subscribe(true, List.of(3));
        venue.run(50);

        assertThat(quiet.feed).containsExactly("snapshot at 100001");
    }

    @Test
    void aCrowdThatReplaysInTurnsMissesNothingAndNorDoesAnotherFirm() {
        int count = 20_000;
        venue.restElsewhere(2, "m", count);
        venue.restartGateway();
        List<RawClient> crowd = crowd(CROWD);
        RawClient lone = venue.logOn(TestVenue.OTHER_KEY, 0);
        crowd.forEach(reader -> reader.subscribe(false, List.of(), new Cursor(0, 0, 0)));
        venue.world.runUntil(() -> !crowd.get(0).sequences.isEmpty(), 1000 * TestVenue.MS);

        lone.subscribe(false, List.of(), new Cursor(0, 0, 0));
        venue.run(1000);

        List<Long> all = LongStream.rangeClosed(1, count).boxed().toList();
        assertThat(lone.sequences).isEqualTo(all);
        crowd.forEach(reader -> assertThat(reader.sequences).isEqualTo(all));
    }

    @Test
    void aPageThatNeverComesIsAskedForOnlyWhileItsReaderIsThere() {
        venue.restElsewhere(2, "m", 20_000);
        venue.restartGateway();
        RawClient reader = venue.logOn(0);
        venue.run(100);
        ScriptedReplica replica = venue.shard.in(Site.NORTH);
        replica.failures = 1000;
        reader.subscribe(false, List.of(), new Cursor(0, 0, 0));
        venue.run(300);
        assertThat(replica.failures).isBetween(980, 995);

        reader.loop.kill();
        venue.run(100);
        int left = replica.failures;
        venue.run(5000);

        assertThat(replica.failures).isEqualTo(left);
    }

    @Test
    void aFirmsSurplusOfLiveFeedsMissesNothingOfABurst() {
        List<RawClient> crowd = crowd(CROWD);
        crowd.forEach(reader -> reader.subscribe(false, List.of()));
        quiet.subscribe(false, List.of());
        venue.run(10);

        venue.restElsewhere(2, "m", 5000);
        venue.run(200);

        List<Long> all = LongStream.rangeClosed(1, 5000).boxed().toList();
        assertThat(quiet.sequences).isEqualTo(all);
        crowd.forEach(reader -> assertThat(reader.sequences).isEqualTo(all));
    }

    private List<RawClient> crowd(int count) {
        return IntStream.range(0, count).mapToObj(unused -> venue.logOn(0)).toList();
    }
}
