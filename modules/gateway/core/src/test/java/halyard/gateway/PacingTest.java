package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.FeatureLevel;
import halyard.orders.RejectCause;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** A session sends more cancels than the primary can look up. */
class PacingTest {
    private static final int CREDIT = GatewaySettings.DEFAULT.credit();
    private static final int FIRST_WINDOW = 32;

    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.DEFAULT, 1);
    private final RawClient loud = venue.logOn(1);
    private final RawClient quiet = venue.logOn(2);
    private ScriptedReplica primary = venue.shard.in(NORTH);
    private int ids;

    @Test
    void aRefusedSessionLeavesNearlyAllOfTheCreditToOthers() {
        haveOneRefused();
        primary.withholding = true;
        fillTheWindow(3 * CREDIT);
        assertThat(primary.attempts).hasSize(FIRST_WINDOW);

        sendCancels(quiet, CREDIT - FIRST_WINDOW);
        venue.run(10);

        assertThat(quiet.answers).hasSize(CREDIT - FIRST_WINDOW);
    }

    @Test
    void andHalfOfItHoweverFarItsWindowHasGrown() {
        haveOneRefused();
        for (int round = 0; round < 16; round++) {
            sendCancels(loud, CREDIT);
            venue.run(25);
        }
        primary.attempts.clear();
        primary.withholding = true;
        sendCancels(quiet, CREDIT);
        venue.run(10);
        sendCancels(loud, 3 * CREDIT);
        venue.run(10);
        primary.release(0, CREDIT);
        venue.run(10);
        assertThat(primary.attempts).hasSize(CREDIT + CREDIT / 2);

        sendCancels(quiet, CREDIT / 2);
        venue.run(10);

        assertThat(quiet.answers).hasSize(CREDIT + CREDIT / 2);
    }

    @Test
    void aLongQueueAtTheDiskPacesASessionBeforeAnythingIsRefused() {
        primary.hasBusyDisk = true;
        fillTheWindow(1);

        fillTheWindow(CREDIT);

        assertThat(primary.attempts).hasSize(FIRST_WINDOW);
        assertThat(loud.answers).isEmpty();
    }

    @Test
    void theWindowGrowsWithPromptAnswersAndShrinksWithTheQueueAtTheDisk() {
        haveOneRefused();
        sendCancels(loud, CREDIT);
        venue.run(50);
        primary.hasBusyDisk = true;
        sendCancels(loud, CREDIT);
        venue.run(50);
        primary.attempts.clear();

        fillTheWindow(CREDIT);

        assertThat(loud.answers).hasSize(2 * CREDIT);
        assertThat(primary.attempts).hasSize(FIRST_WINDOW);
    }

    @Test
    void aCancelOfAnOpenOrderPassesThoseThatWait() {
        loud.submit(sell("open", 1, 100));
        venue.run(5);
        haveOneRefused();
        fillTheWindow(CREDIT);

        loud.submit(cancel("urgent", sell("open", 1, 100)));
        venue.run(5);

        assertThat(loud.answers).singleElement().asString().contains("CANCELLED");
    }

    @Test
    void soDoesOneOfAnOrderThatIsOnItsWay() {
        haveOneRefused();
        primary.swallowing = true;
        loud.submit(sell("sent", 1, 100));
        fillTheWindow(CREDIT);

        loud.submit(cancel("urgent", sell("sent", 1, 100)));
        venue.run(5);

        assertThat(primary.attempts).contains("urgent@" + venue.shard.epoch);
    }

    @Test
    void anOrderPassesNoneOfItsSessionsPacedCancels() {
        haveOneRefused();
        fillTheWindow(FIRST_WINDOW + 1);

        loud.submit(sell("later", 1, 100));
        venue.run(5);

        assertThat(primary.attempts).hasSize(FIRST_WINDOW);
    }

    @Test
    void whatOneReplicaLeftUnansweredIsAskedOfTheNext() {
        ScriptedReplica nearest = primary;
        venue.shard.lead(SOUTH);
        primary = venue.shard.in(SOUTH);
        venue.run(100);
        loud.submit(sell("open", 1, 100));
        venue.run(20);
        haveOneRefused();
        nearest.ignoresOpenQueries = true;
        fillTheWindow(CREDIT);
        loud.submit(cancel("urgent", sell("open", 1, 100)));
        venue.run(20);
        assertThat(loud.answers).isEmpty();

        nearest.become(Phase.RECOVERING, venue.shard.epoch);
        venue.run(200);

        assertThat(loud.answers).singleElement().asString().contains("CANCELLED");
    }

    @Test
    void aReplicaOfTheEarlierReleaseIsNotAsked() {
        primary.featureLevel = FeatureLevel.OLDEST_PEER;
        venue.run(100);
        haveOneRefused();

        sendCancels(loud, CREDIT);
        venue.run(50);

        assertThat(primary.openQueries).isZero();
        assertThat(loud.answers).hasSize(CREDIT);
    }

    @Test
    void itsCancelsStillGoAsFastAsThePrimaryTakesThem() {
        haveOneRefused();

        sendCancels(loud, 10 * CREDIT);
        venue.run(50);

        assertThat(loud.answers).hasSize(10 * CREDIT).allMatch(answer -> answer.contains("REFUSED_NO_OPEN_ORDER"));
    }

    @Test
    void onceALateCancelHasComeToNothingTheRestLeaveInTimeOrNever() {
        primary.withholding = true;
        primary.swallowing = true;
        sendCancels(quiet, CREDIT);
        venue.run(10);
        sendCancels(loud, 1);
        venue.run(400);
        sendCancels(loud, 10);
        venue.run(900);
        primary.release(0, 1);
        venue.run(250);
        sendCancels(loud, 1);
        primary.attempts.clear();

        primary.release(0, CREDIT);
        venue.run(10);

        assertThat(primary.attempts).containsExactly("id-" + ids + "@" + venue.shard.epoch);
        assertThat(loud.answers)
                .filteredOn(answer -> answer.endsWith("OVERLOAD"))
                .hasSize(10);
    }

    @Test
    void cancelsThatAnOutageHeldGoHoweverLate() {
        haveOneRefused();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        sendCancels(loud, 10);
        venue.run(1300);

        venue.shard.lead(NORTH);
        venue.run(100);

        assertThat(loud.answers).hasSize(10).allMatch(answer -> answer.contains("REFUSED_NO_OPEN_ORDER"));
    }

    private void haveOneRefused() {
        primary.rejecting = RejectCause.OVERLOAD;
        sendCancels(loud, 1);
        venue.run(5);
        primary.rejecting = null;
        primary.attempts.clear();
        loud.answers.clear();
    }

    /** With cancels that get no answer. */
    private void fillTheWindow(int count) {
        primary.swallowing = true;
        sendCancels(loud, count);
        venue.run(10);
        primary.swallowing = false;
    }

    private void sendCancels(RawClient client, int count) {
        for (int i = 0; i < count; i++) {
            client.submit(cancel("id-" + ++ids, sell("gone", 1, 100)));
        }
    }
}
