package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A core gets only those blocks of a sweep that concern it, and its reports say what they would with all of them. */
class OmittedFillsTest {
    private static final int MAKER = 1;
    private static final int TAKER = 2;
    private static final int OTHER = 3;
    private static final int FILLS = 3000;

    private final TestVenue venue = new TestVenue(Site.WEST, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica local = venue.shard.in(Site.WEST);
    private final Action sweep = TestVenue.buy("sweep", FILLS, 100);

    @BeforeEach
    void cutExcerpts() {
        venue.shard.replicas.forEach(replica -> replica.cutsExcerpts = true);
        sweep.session = SessionKey.of(1, TAKER);
    }

    @Test
    void aMakersFillHasItsIndexAmongAllOfTheSweeps() {
        venue.restElsewhere(OTHER, "ahead", FILLS / 2);
        venue.restElsewhere(MAKER, "own", 1);
        venue.restElsewhere(OTHER, "behind", FILLS / 2);
        venue.run(200);
        RawClient maker = venue.logOn(MAKER);
        venue.run(500);

        venue.shard.sequence(sweep);
        venue.run(200);

        assertThat(maker.answers).containsExactly("own1 made SELL 1@100 left 0 fill " + FILLS / 2);
    }

    @Test
    void aTakerThatLogsOnAmidItsSweepIsToldWhatEachFillLeaves() {
        venue.restElsewhere(OTHER, "resting", FILLS);
        var before = new Cursor(0, venue.shard.position, 0);
        venue.run(200);
        local.sendsBefore = venue.shard.length + 4 * EventBlock.MAX_LENGTH;
        venue.shard.sequence(sweep);
        venue.run(10);

        RawClient taker = venue.logOn(TAKER, before);
        venue.run(100);
        local.sendsBefore = Integer.MAX_VALUE;
        venue.run(500);

        assertThat(fillsOf(taker)).isEqualTo(allFills());
    }

    @Test
    void aRepeatIsWholeThoughItsSessionCameWhileTheSweepWasOnItsWay() {
        venue.restElsewhere(MAKER, "resting", FILLS);
        venue.run(200);
        int west = Site.WEST.ordinal();
        venue.world.network().setDelay(west, west, 20 * TestVenue.MS, 20 * TestVenue.MS);
        venue.shard.sequence(sweep);
        venue.run(1);

        RawClient taker = venue.connect();
        taker.logOn(TestVenue.KEY, TAKER, new Cursor(0, venue.shard.position, 0), new Cursor(1, 1, 0));
        taker.resubmit(sweep);
        venue.run(1000);

        assertThat(fillsOf(taker)).isEqualTo(allFills());
    }

    private static List<String> fillsOf(RawClient client) {
        return client.answers.stream()
                .filter(answer -> answer.contains(" took "))
                .map(answer -> answer.substring(answer.indexOf("left")))
                .toList();
    }

    private static List<String> allFills() {
        return IntStream.range(0, FILLS)
                .mapToObj(index -> "left " + (FILLS - 1 - index) + " fill " + index)
                .toList();
    }
}
