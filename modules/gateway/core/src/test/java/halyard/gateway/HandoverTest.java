package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What becomes of a South client's orders while North hands its shard over. */
class HandoverTest {
    private final TestVenue venue = new TestVenue(SOUTH);
    private final ScriptedReplica north = venue.shard.in(NORTH);
    private final RawClient client = venue.logOn(1);

    @Test
    void theyWaitForTheSuccessorAndKeepTheirOrder() {
        north.swallowing = true;
        client.submit(sell("lost", 1, 100));
        venue.run(5);
        north.swallowing = false;
        client.submit(sell("refused", 1, 100));
        north.handOver();
        venue.run(5);
        client.submit(sell("later", 1, 100));
        venue.run(20);
        assertThat(client.answers).isEmpty();

        venue.shard.lead(SOUTH);
        venue.run(5);

        assertThat(client.answers).containsExactly("lost RESTED #1", "refused RESTED #2", "later RESTED #3");
    }

    @Test
    void noneGoesToTheSuccessorBeforeTheStreamHasSettledTheEarlierOnes() {
        north.swallowing = true;
        client.submit(sell("lost", 1, 100));
        venue.run(5);
        north.handOver();
        venue.run(5);
        venue.shard.in(SOUTH).holdingEvents = true;
        venue.shard.lead(SOUTH);
        venue.run(5);
        client.submit(sell("later", 1, 100));
        venue.run(5);
        venue.shard.in(SOUTH).holdingEvents = false;
        venue.shard.in(SOUTH).wake();
        venue.run(5);

        assertThat(client.answers).containsExactly("lost RESTED #1", "later RESTED #2");
    }

    @Test
    void oneThatALaterOrderHasPassedIsRejected() {
        north.swallowing = true;
        client.submit(sell("passed", 1, 100));
        venue.run(5);
        north.swallowing = false;
        client.submit(sell("later", 1, 100));
        venue.run(5);

        north.handOver();
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(5);

        assertThat(client.answers).containsExactly("later RESTED #1", "reject 1 EPOCH_ENDED");
    }

    @Test
    void theyAreRejectedSoonIfNoSuccessorComes() {
        north.handOver();
        venue.run(5);
        client.submit(sell("waited", 1, 100));
        venue.run(150);
        client.submit(sell("later", 1, 100));
        venue.run(1);

        assertThat(client.answers).containsExactly("reject 1 NO_PRIMARY", "reject 2 NO_PRIMARY");
    }

    @Test
    void aMassCancelWaitsBehindThoseThatAreWaitingAndRejectsNobodys() {
        RawClient other = venue.logOn(2);
        north.handOver();
        venue.run(5);
        other.submit(sell("other", 1, 100));
        venue.run(1);
        client.submit(sell("waiting", 1, 100));
        client.cancelAll("all");
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(5);

        assertThat(other.answers).containsExactly("other RESTED #1");
        assertThat(client.answers).containsExactly("waiting RESTED #2");
        // The one without an epoch is only a lookup.
        assertThat(venue.shard.in(SOUTH).attempts)
                .containsExactly("mass cancel@0", "other@4", "waiting@4", "mass cancel@4");
    }

    @Test
    void nonePassesItsSessionsMassCancelEitherWay() {
        RawClient other = venue.logOn(2);
        north.swallowing = true;
        client.submit(sell("before", 1, 100));
        client.cancelAll("all");
        other.submit(sell("other", 1, 100));
        venue.run(5);
        north.handOver();
        venue.run(5);
        client.submit(sell("after", 1, 100));
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(5);

        assertThat(client.answers).containsExactly("reject 1 EPOCH_ENDED", "after RESTED #2");
        assertThat(venue.shard.in(SOUTH).attempts).containsExactly("other@4", "mass cancel@4", "after@4");
        assertThat(other.answers).containsExactly("other RESTED #1");
    }

    @Test
    void oneThatWasLostWithALinkAndThenPassedIsRejected() {
        north.swallowing = true;
        client.submit(sell("lost", 1, 100));
        venue.run(5);
        north.swallowing = false;
        venue.world.network().resetLinksOf(north.loop);
        venue.run(400);
        client.submit(sell("passed", 1, 100));
        venue.run(5);
        north.handOver();
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(5);

        assertThat(client.answers).containsExactly("passed RESTED #1", "reject 1 EPOCH_ENDED");
    }

    @Test
    void oneThatWasLostInTheTakeoverBeforeAndThenPassedIsRejected() {
        ScriptedReplica south = venue.shard.in(SOUTH);
        north.swallowing = true;
        client.submit(sell("lost", 1, 100));
        venue.run(5);
        north.swallowing = false;
        venue.shard.replicas.forEach(replica -> replica.holdingEvents = true);
        venue.shard.lead(SOUTH);
        venue.run(5);
        client.submit(sell("passed", 1, 100));
        venue.run(5);
        south.handOver();
        venue.run(5);
        venue.shard.replicas.forEach(replica -> replica.holdingEvents = false);
        venue.shard.lead(NORTH);
        venue.run(10);

        assertThat(client.answers).containsExactly("reject 1 EPOCH_ENDED", "passed RESTED #1");
    }
}
