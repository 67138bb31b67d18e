package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway sends a cancel again to the next primary, whose repeat may come before the stream shows the first sending. */
class DoubtfulCancelTest {
    private static final String REPEAT = "repeat c REFUSED_NO_OPEN_ORDER #1";

    private final TestVenue venue = new TestVenue(Site.WEST);
    private final ScriptedShard shard = venue.shard;
    private final RawClient client = venue.logOn(1);
    private final Action cancel = cancel("c", sell("a", 10, 100));

    @BeforeEach
    void holdTheStream() {
        venue.run(200);
        shard.in(Site.WEST).holdingEvents = true;
    }

    @Test
    void oneThatTheOldPrimarySequencedIsOriginal() {
        client.submit(cancel);
        takeOver(Site.SOUTH);

        assertThat(client.answers).containsExactly(REPEAT);
        assertThat(client.originals).isEqualTo(1);
    }

    @Test
    void itIsOriginalAfterASecondTakeoverToo() {
        shard.in(Site.SOUTH).swallowing = true;
        client.submit(cancel);
        takeOver(Site.SOUTH);
        takeOver(Site.NORTH);

        assertThat(client.answers).containsExactly(REPEAT);
        assertThat(client.originals).isEqualTo(1);
    }

    @Test
    void ofTwoWithOneIdOnlyOneIsOriginal() {
        shard.in(Site.NORTH).swallowing = true;
        client.submit(cancel);
        client.submit(cancel);
        venue.run(50);
        shard.sequence(shard.in(Site.NORTH).swallowed.get(0));
        takeOver(Site.SOUTH);

        assertThat(client.answers).containsExactly(REPEAT, REPEAT);
        assertThat(client.originals).isEqualTo(1);
    }

    @Test
    void oneWhoseIdWasUsedBeforeIsNot() {
        sequenceFor(1);
        venue.run(100);
        shard.in(Site.NORTH).swallowing = true;
        client.submit(cancel);
        takeOver(Site.SOUTH);

        assertThat(client.answers).containsExactly(REPEAT);
        assertThat(client.originals).isZero();
    }

    @Test
    void oneWhoseIdAnotherSessionUsedMeanwhileIsNot() {
        shard.in(Site.NORTH).swallowing = true;
        client.submit(cancel);
        venue.run(50);
        sequenceFor(2);
        takeOver(Site.SOUTH);

        assertThat(client.answers).containsExactly(REPEAT);
        assertThat(client.originals).isZero();
    }

    @Test
    void oneThatWasLostWithItsLinkGoesToTheSamePrimaryAgain() {
        ScriptedReplica primary = shard.in(Site.NORTH);
        primary.swallowing = true;
        client.submit(cancel);
        venue.run(50);

        primary.swallowing = false;
        venue.world.network().resetLinksOf(primary.loop);
        venue.run(400);

        assertThat(primary.attempts).hasSize(2);
        shard.in(Site.WEST).holdingEvents = false;
        venue.run(100);
        assertThat(client.answers).containsExactly("c REFUSED_NO_OPEN_ORDER #1");
    }

    private void sequenceFor(int session) {
        cancel.session = SessionKey.of(1, session);
        shard.sequence(cancel);
    }

    private void takeOver(Site site) {
        venue.run(50);
        shard.lead(site);
        venue.run(120);
    }
}
