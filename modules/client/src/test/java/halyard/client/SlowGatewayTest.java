package halyard.client;

import static halyard.orders.ActionKind.CANCEL;
import static halyard.orders.ActionKind.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.ScriptedGateway.Attempt;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Site;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** North's gateway acks only so many attempts a millisecond, and the rest wait as they would in its socket. */
class SlowGatewayTest {
    private static final long MS = 1_000_000;

    private final Scene scene = new Scene();
    private final ArrayDeque<Attempt> unread = new ArrayDeque<>();
    private int acksEachMs;
    private long distanceMs;
    private int count;

    SlowGatewayTest() {
        scene.north.onAttempt = unread::add;
    }

    @Test
    void everyCallerHasAnAnswerWithinTwoSecondsHoweverSlowTheGatewayIs() {
        scene.start();
        acksEachMs = 2;

        send(1, 20_000);
        send(1998, 0);

        assertThat(ends("acked")).isGreaterThan(3700);
        assertThat(ends("acked") + ends("UNKNOWN")).isEqualTo(count);
        assertThat(scene.client.outstanding()).isZero();
    }

    @Test
    void anAttemptKeepsItsPlaceInTheWindowUntilTheGatewayAnswers() {
        scene.start(settings -> settings.withWindow(10).withPatienceNs(500 * MS));
        send(1, 10);
        send(600, 0);
        assertThat(ends("UNKNOWN")).isEqualTo(10);
        assertThat(scene.order("more")).isFalse();

        acksEachMs = 10;
        send(2, 0);

        assertThat(scene.order("more")).isTrue();
        assertThat(scene.answers).hasSize(10);
        assertThat(scene.reports).hasSize(10);
    }

    @Test
    void aSessionCarries200000ActionsASecondOverA70MsRoundTrip() {
        scene.start();
        acksEachMs = Integer.MAX_VALUE;
        distanceMs = 70;

        send(500, 200);
        send(72, 0);

        assertThat(ends("acked")).isEqualTo(100_000);
    }

    @Test
    void aGatewayThatLeavesAnAttemptUnansweredForTwoSecondsIsLeft() {
        scene.start(settings -> settings.withPatienceNs(5000 * MS));
        scene.south.onAttempt = scene.south::ack;

        send(1, 1);
        scene.run(1990);
        assertThat(scene.visits).containsExactly(Site.NORTH);
        scene.run(30);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
        assertThat(scene.south.attemptedIds()).containsExactly("1");
        assertThat(scene.answers).containsExactly("1 1 acked");
    }

    @Test
    void itIsLeftWithinThemIfItsInputHasStalledMeanwhile() {
        scene.start(settings -> settings.withPatienceNs(5000 * MS));

        send(1, 1);
        scene.north.silenceMs = 500;
        scene.run(500);
        scene.north.silenceMs = 0;
        scene.run(1390);
        assertThat(scene.disconnects).isEmpty();
        scene.run(100);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
    }

    @Test
    void aGatewayThatHasNotHeardItIsLeftHoweverLongAgoThatBegan() {
        scene.start();
        scene.north.silenceMs = 60_000;

        scene.run(700);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
    }

    @Test
    void itIsLeftThoughTheCallerHasAlreadyBeenToldUnknown() {
        scene.start();

        send(1, 1);
        scene.run(2020);

        assertThat(scene.answers).containsExactly("1 1 UNKNOWN");
        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
        assertThat(scene.south.attempts).isEmpty();
    }

    @Test
    void theFirstAttemptOfALaterCallIsOwedBeforeAnEarlierCallsSecond() {
        scene.start(settings -> settings.withPatienceNs(5000 * MS));
        scene.submit(Scene.action(CANCEL, 1, 1, "early"));
        scene.run(500);
        scene.order("later");
        scene.run(500);

        scene.north.reject(unread.remove());
        scene.run(1490);
        assertThat(scene.north.attemptedIds()).containsExactly("early", "later", "early");
        assertThat(scene.disconnects).isEmpty();
        scene.run(30);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
    }

    @Test
    void eachCallerIsToldOnceAndInTimeWhicheverOverdueAttemptIsAnswered() {
        scene.start(settings -> settings.withPatienceNs(500 * MS));
        send(1, 2);
        scene.run(300);
        send(1, 1);
        scene.run(220);
        assertThat(scene.answers).containsExactly("1 1 UNKNOWN", "2 2 UNKNOWN");

        scene.north.ack(unread.toArray(Attempt[]::new)[1]);
        scene.run(10);
        send(1, 1); // It takes the place that the second had in the pool.
        scene.run(290);

        assertThat(scene.answers).containsExactly("1 1 UNKNOWN", "2 2 UNKNOWN", "3 3 UNKNOWN");
        assertThat(scene.client.outstanding()).isOne();
    }

    @Test
    void aMassCancelThatAStalledGatewayOwesGoesToAnotherWithinTwoSeconds() {
        scene.start(settings -> settings.withPatienceNs(5000 * MS));

        massCancel();
        scene.north.silenceMs = 500;
        scene.run(500);
        scene.north.silenceMs = 0;
        scene.run(1390);
        assertThat(scene.disconnects).isEmpty();
        scene.run(100);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
        assertThat(scene.south.massCancels).hasSize(1);
    }

    @Test
    void aMassCancelIsOwedThoughItsCallerHasBeenToldUnknown() {
        scene.start();

        massCancel();
        scene.run(2020);

        assertThat(scene.answers).containsExactly("pull UNKNOWN");
        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
    }

    @Test
    void anAnswerAfterTheCallersPatienceStillSettlesAMassCancel() {
        scene.start(settings -> settings.withPatienceNs(500 * MS));

        massCancel();
        scene.run(1000);
        scene.north.reject(scene.north.massCancels.get(0), 0, SiteCode.NONE);
        scene.run(4000);

        assertThat(scene.disconnects).isEmpty();
    }

    private void massCancel() {
        scene.client.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("pull")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult answer) {
                scene.answers.add("pull done");
            }

            @Override
            public void onFailure(Failure failure) {
                scene.answers.add("pull " + failure.kind());
            }
        });
    }

    private void send(int ms, int eachMs) {
        for (int step = 0; step < ms; step++) {
            for (int i = 0; i < eachMs; i++) {
                Action action = Scene.action(NEW, 1, 1, Integer.toString(++count));
                assertThat(scene.submit(action)).isTrue();
            }
            scene.run(1);
            for (int i = 0; i < acksEachMs && !unread.isEmpty() && waitMs(unread.getFirst()) >= distanceMs; i++) {
                scene.north.ack(unread.remove());
            }
        }
    }

    private long waitMs(Attempt attempt) {
        return (scene.north.nanoTime() - attempt.atNs()) / MS;
    }

    private int ends(String kind) {
        return (int)
                scene.answers.stream().filter(answer -> answer.endsWith(kind)).count();
    }
}
