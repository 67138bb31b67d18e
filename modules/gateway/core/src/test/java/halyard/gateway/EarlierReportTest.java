package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another connection of the session has used an ID, whose report reaches this one only after it has sent that ID too. */
class EarlierReportTest {
    private final TestVenue venue = new TestVenue(Site.SOUTH);
    private final RawClient client = venue.connect();

    @BeforeEach
    void trade() {
        client.startedMicros = 1;
        client.logOn(TestVenue.KEY, 1);
        venue.run(5);
        client.submit(sell("first", 1, 100));
        venue.run(5);
        client.answers.clear();
        client.earlierReports = 0;
        client.originals = 0;
    }

    @Test
    void aResubmissionGetsThePrimarysRepeat() {
        client.resubmit(sell("used1", 1, 100));
        venue.restElsewhere(1, "used", 1);
        venue.run(20);

        assertShownToHaveBeenUsed();
    }

    @Test
    void aReportThatCrossesTheAttemptOnItsWayIsMarked() {
        venue.restElsewhere(1, "used", 1);
        venue.run(20);
        client.submit(sell("used1", 1, 100));
        venue.run(20);

        assertShownToHaveBeenUsed();
    }

    @Test
    void aResubmissionOfAnUnusedIdIsOriginal() {
        client.resubmit(sell("unused", 1, 100));
        venue.run(20);

        assertShownToBeNew();
    }

    @Test
    void anAttemptThatIsNotMarkedAsAResubmissionGetsTheRepeatToo() {
        client.submit(sell("used1", 1, 100));
        venue.restElsewhere(1, "used", 1);
        venue.run(20);

        assertShownToHaveBeenUsed();
    }

    @Test
    void soDoesOneThatThePrimaryRejectsAfterTheReport() {
        north().rejecting = RejectCause.OVERLOAD;
        north().stalled = true;
        venue.world.network().setDelay(Site.NORTH.ordinal(), Site.SOUTH.ordinal(), 5 * TestVenue.MS, 5 * TestVenue.MS);
        client.submit(sell("used1", 1, 100));
        venue.run(1);
        venue.restElsewhere(1, "used", 1);
        venue.run(20);

        assertShownToHaveBeenUsed();
    }

    @Test
    void aLateReportIsTheWholeAnswer() {
        ScriptedReplica south = venue.shard.in(Site.SOUTH);
        south.holdingEvents = true;
        client.submit(sell("unused", 1, 100));
        venue.run(5);
        south.holdingEvents = false;
        venue.run(50);

        assertShownToBeNew();
    }

    @Test
    void aNewIdIsOriginalThoughThePrimaryIsLostBeforeItsReport() {
        ScriptedReplica south = venue.shard.in(Site.SOUTH);
        south.holdingEvents = true;
        client.submit(sell("unused", 1, 100));
        venue.run(20);
        north().loop.pause();
        south.holdingEvents = false;
        venue.run(500);

        assertShownToBeNew();
    }

    @Test
    void aUsedIdIsARepeatThoughThePrimaryIsLost() {
        north().loop.pause();
        client.submit(sell("used1", 1, 100));
        venue.run(1);
        venue.restElsewhere(1, "used", 1);
        venue.run(500);

        assertShownToHaveBeenUsed();
    }

    @Test
    void aReportThatHasPassedTheGatewayIsNoAnswerThoughThePrimaryIsLost() {
        north().loop.pause();
        venue.restElsewhere(1, "used", 1);
        venue.run(1);
        client.submit(sell("used1", 1, 100));
        venue.run(1900);

        assertThat(client.earlierReports).isOne();
        assertThat(client.answers).containsExactly("used1 RESTED #2", "unknown 2");
    }

    private ScriptedReplica north() {
        return venue.shard.in(Site.NORTH);
    }

    private void assertShownToBeNew() {
        assertThat(client.answers).containsExactly("unused RESTED #2");
        assertThat(client.earlierReports).isZero();
    }

    private void assertShownToHaveBeenUsed() {
        assertThat(client.earlierReports).isOne();
        assertThat(client.answers).filteredOn(line -> line.startsWith("repeat")).hasSize(1);
        assertThat(client.originals).isZero();
    }
}
