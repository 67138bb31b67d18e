package halyard.client;

import static halyard.client.Scene.action;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.ScriptedGateway.Attempt;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.orders.ActionKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Unless a test says otherwise, the attempt that was sequenced had the call's own tag. */
class OwnAcksTest {
    private final Scene scene = new Scene();
    private final ScriptedGateway north = scene.north;
    private final ScriptedGateway south = scene.south;

    @Test
    void oneInDoubtIsARepeatOnlyIfAnothersAttemptWasSequenced() {
        north.positions[0] = 5;
        scene.start().order("own");
        scene.order("used");
        scene.run(1);
        var first = List.copyOf(north.attempts);
        first.forEach(north::unknown);
        scene.run(100);

        north.sequencedTag = first.get(0).tag();
        north.ack(first.get(0), 0, true);
        north.ack(first.get(1), 0, false);
        scene.run(1);

        assertThat(scene.answers).containsExactlyInAnyOrder("1 own acked", "2 used repeat");
    }

    @Test
    void anAckFromBeforeTheProgramIsARepeat() {
        north.positions[0] = 5;
        north.programPosition = 9;

        repeatAnOrderInDoubt();

        assertThat(scene.answers).containsExactly("1 used repeat");
    }

    @Test
    void soIsASharersOrAnotherSessions() {
        north.positions[0] = 5;
        north.origin = OriginCode.OTHER;

        repeatAnOrderInDoubt();

        assertThat(scene.answers).containsExactly("1 used repeat");
    }

    @Test
    void soIsOneThatWasHeardBeforeTheCall() {
        scene.beforeStart = ClientCore::shareSession;
        scene.start().order("used");
        scene.run(1);
        north.ack(north.last());
        scene.run(1);

        scene.order("used");
        scene.run(1);
        north.sequencedTag = north.last().tag();
        north.origin = OriginCode.OWN;
        north.ack(north.last(), 0, true);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 used acked", "2 used repeat");
    }

    @Test
    void soIsTheGatewaysRepeatForASharersOnlyAttempt() {
        scene.beforeStart = ClientCore::shareSession;
        north.positions[0] = 5;
        scene.start().order("used");
        scene.run(1);
        north.sequencedTag = north.last().tag();
        north.ack(north.last(), 0, true);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 used repeat");
    }

    @Test
    void soIsAnotherSharersThatCameDuringTheCall() {
        scene.beforeStart = ClientCore::shareSession;
        north.positions[0] = 5;
        north.origin = OriginCode.OTHER;

        repeatAnOrderInDoubt();

        assertThat(scene.answers).containsExactly("1 used repeat");
    }

    @Test
    void aSharerKnowsItsOwnByItsName() {
        scene.beforeStart = ClientCore::shareSession;
        north.positions[0] = 5;
        north.origin = OriginCode.OWN;

        repeatAnOrderInDoubt();

        assertThat(scene.answers).containsExactly("1 used acked");
    }

    @Test
    void aResubmissionThatAnEarlierProgramsAttemptJustBeatIsARepeat() {
        north.passesBarriers = false;
        north.programPosition = 2;
        north.namesRequests = false;
        scene.start().client.resubmit(action(ActionKind.NEW, 1, 1, "used"), 1);
        scene.loop.wake();
        scene.run(1);
        north.ack(north.last(), 1, false);
        north.fill("used", 100, false, false);
        north.fill("other", 7, true, false);
        scene.run(1);
        assertThat(scene.answers).isEmpty();

        north.passBarrier(0);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 used repeat @100");
    }

    @Test
    void afterAMoveAnAckMayBeASuccessorsSoWithNoBarrierItsCallIsUnknown() {
        scene.runsAlone = true;
        north.positions[0] = 5;
        repeatAnOrderInDoubt();
        north.passesBarriers = false;
        south.passesBarriers = false;
        south.namesRequests = false;
        south.positions[0] = 5;
        scene.order("a");
        scene.run(1);
        north.drop();
        scene.run(10);
        south.ack(north.last());
        scene.world.runUntil(() -> scene.answers.size() == 2, 1_900_000_000);

        assertThat(scene.answers).containsExactly("1 used acked", "2 a UNKNOWN");
    }

    @Test
    void whatTheGatewaySaysAnAttemptMadeNeedsNoBarrier() {
        scene.start().client.resubmit(action(ActionKind.NEW, 1, 1, "a"), 1);
        scene.loop.wake();
        scene.run(1);
        north.ack(north.last());
        scene.run(1);

        assertThat(north.barriers).containsOnly(0);
        assertThat(scene.answers).containsExactly("1 a acked");
    }

    @Test
    void aCancelThatLeftBeforeTheRankIsItsOwnByItsName() {
        north.offersAtLogon = false;
        north.origin = OriginCode.OWN;
        north.positions[0] = 5;
        scene.start().submit(action(ActionKind.CANCEL, 1, 1, "c"));
        scene.run(1);
        north.sequencedTag = north.last().tag();
        north.ack(north.last(), 0, true);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 c acked");
    }

    private void repeatAnOrderInDoubt() {
        scene.start().order("used");
        scene.run(1);
        Attempt lost = north.last();
        north.unknown(lost);
        scene.run(100);
        north.sequencedTag = lost.tag();
        north.ack(north.last(), 0, true);
        scene.run(1);
    }
}
