package halyard.gateway;

import static halyard.gateway.TestVenue.buy;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepeatsTest {
    /** Their reports are over the 1 MiB that a client may have unsent here. */
    private static final int FILLS = 20_000;

    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final Action sweep = buy("sweep", FILLS, 100);

    @BeforeEach
    void sweepTheBook() {
        venue.restElsewhere(9, "rest", FILLS);
        sweep.session = SessionKey.of(1, 1);
        venue.shard.sequence(sweep);
        venue.run(100);
        venue.world.network().setWindow(64 << 10);
    }

    @Test
    void aLongRepeatGoesAsTheClientReadsAndNoOtherComesInBetween() {
        RawClient client = venue.logOn(1);

        client.resubmit(sweep);
        client.resubmit(sell("rest1", 1, 100));
        client.loop.pause();
        venue.run(300);
        client.loop.resume();
        venue.run(500);

        assertThat(client.closed).isFalse();
        assertThat(client.answers.size()).isEqualTo(FILLS + 2);
        assertThat(client.answers.get(FILLS)).contains("fill " + (FILLS - 1));
        assertThat(client.answers.get(FILLS + 1)).contains("rest1");
    }

    @Test
    void aRepeatThatWaitsBehindASlowOneIsStillAnswered() {
        RawClient client = venue.logOn(1);

        client.resubmit(sweep);
        client.resubmit(sell("rest1", 1, 100));
        client.loop.pause();
        venue.run(1700);
        client.loop.resume();
        venue.run(500);

        assertThat(client.answers.contains("unknown 2")).isTrue();
        assertThat(client.answers.size()).isEqualTo(FILLS + 2);
    }

    @Test
    void aFirmThatKeepsAskingForALongRepeatIsNotPassedOnToTheReplica() {
        RawClient client = venue.logOn(1);
        client.resubmit(sweep);
        venue.run(200);

        for (int i = 0; i < 60; i++) {
            client.resubmit(sweep);
        }
        venue.run(1);

        assertThat(venue.shard.in(Site.NORTH).attempts).hasSizeLessThan(30);
    }
}
