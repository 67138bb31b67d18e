package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Failure;
import halyard.client.GatewayAddress;
import halyard.client.Reply;
import halyard.client.Retries;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program in South loses its gateway with calls in doubt. After each story, {@link CallAudit} judges what it was told. */
@SuppressWarnings("NullAway.Init") // Set before each story.
class CallOrderTest extends Scenario {
    private SimulatedClient program;
    private FakeLoop gateway;

    @BeforeEach
    void startAProgram() {
        program = venue.newClient(Site.SOUTH, Retries.IN_DOUBT);
        gateway = venue.gateway(Site.SOUTH).loop();
        runUntil("the logon", SECOND, program.core()::isReady);
    }

    /** The later one leaves ahead of the barrier, or behind it and before its answer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aLostCallThatALaterOnePassesIsRejected(int afterMs) {
        gateway.pause();
        long lost = program.submit(order(), false);
        awaitTheMove();
        world.runFor(afterMs * MS);
        long later = program.submit(order(), false);
        world.runFor(200 * MS);
        gateway.resume();
        world.runFor(SECOND);

        assertThat(program.failureOf(lost)).extracting(Failure::kind).isEqualTo(Failure.Kind.REJECTED);
        assertThat(program.answerTo(later)).isNotNull();
    }

    @Test
    void aCallWhoseAckWasLostIsNeitherRejectedNorARepeat() {
        long sequenced = program.submit(order(), false);
        freezeTheGatewayOnceItHasPassedThatOn();
        awaitTheMove();
        program.submit(order(), false);
        world.runFor(SECOND);

        assertIsNoRepeat(sequenced);
    }

    @Test
    void withoutResendsOnlyACallThatCanNeverBeSequencedIsRejected() {
        venue.newClient(Site.SOUTH, Retries.NONE); // Every third session is a sharer's.
        program = venue.newClient(Site.SOUTH, Retries.NONE);
        runUntil("the logon", SECOND, program.core()::isReady);
        long sequenced = program.submit(order(), false);
        freezeTheGatewayOnceItHasPassedThatOn();
        long lost = program.submit(order(), false);
        world.runFor(400 * MS);
        gateway.resume();
        world.runFor(SECOND);

        assertIsNoRepeat(sequenced);
        assertThat(program.failureOf(lost)).extracting(Failure::kind).isEqualTo(Failure.Kind.REJECTED);
    }

    @Test
    void aCallWithAnIdThatItsProgramHasJustUsedIsARepeatThoughBothAcksWereLost() {
        Action order = order();
        long first = program.submit(order, false);
        long second = program.submit(order, true);
        freezeTheGatewayOnceItHasPassedThatOn();
        world.runFor(SECOND);

        assertIsNoRepeat(first);
        assertThat(program.answerTo(second)).isNotNull().matches(SimulatedClient.Answer::repeat);
    }

    @Test
    void lostCallsKeepTheirOrderThroughATakeoverAndAStepOfEveryClock() {
        gateway.pause();
        List<Long> lost = List.of(program.submit(order(), false), program.submit(order(), false));
        world.runFor(250 * MS);
        north.kill();
        south.loop().jumpWallClock(-3_600_000_000L);
        west.loop().jumpWallClock(-3_600_000_000L);
        world.runFor(1500 * MS);

        lost.forEach(this::assertIsNoRepeat);
    }

    @Test
    void aCallThatAnOperatorCutOffUnheardIsNoRepeatWhenItIsSequencedAgain() {
        ack(program, order());
        world.runFor(300 * MS);
        FakeDisk old = south.disk.copy();
        west.kill();
        long cutOff = program.submit(order(), false);
        freezeTheGatewayOnceItHasPassedThatOn();
        venue.gatewaysIn(Site.NORTH).forEach(other -> other.loop().pause());
        world.runFor(100 * MS);

        venue.acceptLoss();
        cut(north, south);
        cut(north, west);
        restartWith(south, disk -> disk.restore(old));
        west.startIfDown();
        world.runFor(SECOND);
        assertThat(Operator.resume(venue, south, Site.NORTH, venue.gateway(Site.SOUTH)))
                .isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        runUntil("the ack", 5 * SECOND, () -> program.answerTo(cutOff) != null);
        restartWith(north, FakeDisk::wipe);

        assertIsNoRepeat(cutOff);
    }

    @Test
    void itsOwnResendsOfAMassCancelAndARiskChangeAreNoRepeats() {
        var repeats = new ArrayList<Boolean>();
        program.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("pull")), result -> repeats.add(result.repeat()));
        program.core().changeRisk(ClientId.of("unblock"), RiskChange.unblock(1), new Reply<>() {
            @Override
            public void onAnswer(Boolean isChanged) {
                repeats.add(!isChanged);
            }

            @Override
            public void onFailure(Failure failure) {
                throw new AssertionError(failure.reason());
            }
        });
        freezeTheGatewayOnceItHasPassedThatOn();
        world.runFor(SECOND);

        assertThat(repeats).containsExactly(false, false);
    }

    private void freezeTheGatewayOnceItHasPassedThatOn() {
        long before = journal(north).end();
        runUntil("its entry", SECOND, () -> journal(north).end() > before);
        gateway.pause();
    }

    private void awaitTheMove() {
        runUntil("the move", SECOND, () -> {
            GatewayAddress at = program.core().gateway();
            return at != null && at.site() != Site.SOUTH;
        });
    }

    private void assertIsNoRepeat(long tag) {
        assertThat(program.answerTo(tag)).isNotNull().matches(answer -> !answer.repeat());
    }
}
