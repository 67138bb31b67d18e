package halyard.client;

import static halyard.orders.ActionKind.CANCEL;
import static halyard.orders.ActionKind.NEW;
import static halyard.orders.ActionKind.REDUCE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.ScriptedGateway.Attempt;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Site;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** North's gateway acks only so many attempts a millisecond, and the rest wait as they would in its socket. */
class SlowGatewayTest {
    private static final long MS = 1_000_000;

    private final Scene scene = new Scene();
    private final ArrayDeque<Attempt> unread = new ArrayDeque<>();
    private int acksEachMs;
    private long distanceMs;
    private long longestWaitMs;
    private int count;

    SlowGatewayTest() {
        scene.north.onAttempt = unread::add;
    }

    @Test
    void whatTheGatewayCannotTakeIsRejectedByTheClient() {
        scene.start(settings -> settings.withRetries(Retries.IN_DOUBT));
        acksEachMs = 2;

        send(5000, 20);

        assertThat(longestWaitMs).isLessThan(1000);
        assertThat(ends("acked")).as("the gateway is never idle").isGreaterThan(9900);
        assertThat(scene.client.outstanding()).as("half a second's worth").isLessThan(10_000);
        send(1000, 0);
        assertThat(ends("acked") + ends("REJECTED")).isEqualTo(count);
        assertThat(scene.north.attempts).as("no rejected order was sent").hasSize(ends("acked"));
        assertThat(scene.disconnects).isEmpty();
    }

    @Test
    void theWindowFollowsAGatewayThatSlowsDown() {
        scene.start(settings -> settings.withRetries(Retries.IN_DOUBT));

        for (acksEachMs = 32; acksEachMs >= 1; acksEachMs /= 2) {
            send(1000, 30);
        }

        assertThat(longestWaitMs).isLessThan(1000);
        assertThat(scene.disconnects).isEmpty();
    }

    @Test
    void withRetriesEveryOrderIsSentInItsTurn() {
        scene.start();
        acksEachMs = 2;

        send(1000, 20);
        send(9500, 0);

        assertThat(longestWaitMs).isLessThan(1000);
        assertThat(ends("acked")).isEqualTo(count);
        assertThat(scene.north.attemptedIds().stream().map(Integer::valueOf))
                .isSorted()
                .hasSize(count);
    }

    @Test
    void cancelsReducesAndResubmissionsAreNotRejectedWithTheOrders() {
        scene.start(settings -> settings.withRetries(Retries.IN_DOUBT));
        acksEachMs = 4;

        for (int ms = 0; ms < 3000; ms++) {
            scene.submit(Scene.action(CANCEL, 1, 1, "cancel" + ms));
            scene.submit(Scene.action(REDUCE, 1, 1, "reduce" + ms));
            scene.client.resubmit(Scene.action(NEW, 2, 1, "again" + ms), 0);
            send(1, 20);
        }
        send(2000, 0);

        assertThat(ends("REJECTED")).isPositive();
        for (String stem : List.of("cancel", "reduce", "again")) {
            assertThat(scene.answers.stream().filter(answer -> answer.contains(stem)))
                    .hasSize(3000)
                    .allMatch(answer -> answer.endsWith("acked"));
        }
    }

    @Test
    void aMassCancelDoesNotPassHeldOrders() {
        fillTheWindow();

        scene.client.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("all")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult answer) {}

            @Override
            public void onFailure(Failure failure) {}
        });
        scene.run(1);

        assertThat(scene.north.attempts).hasSize(count);
    }

    @Test
    void anOrderDoesNotPassAHeldCancel() {
        scene.start();
        send(1, 200);
        send(200, 0);
        scene.submit(Scene.action(CANCEL, 1, 1, "held"));
        assertThat(scene.client.heldBack()).isEqualTo(1);
        unread.forEach(scene.north::ack);
        unread.clear();
        scene.onAnswer = () -> {
            if (scene.answers.size() == 200) {
                scene.submit(Scene.action(NEW, 1, 1, "later"));
            }
        };

        scene.run(5);

        assertThat(scene.north.attemptedIds()).endsWith("held", "later");
    }

    @Test
    void aBurstIsNotHeldHoweverFarTheVenueIs() {
        scene.start();
        acksEachMs = Integer.MAX_VALUE;

        for (long farMs : List.of(3, 74, 144)) {
            distanceMs = farMs;
            send(2500, 1);
            send(300, 50);
            send(1, 10_000);
            send(200, 0);
        }

        assertThat(scene.client.heldBack()).isZero();
        assertThat(ends("acked")).isEqualTo(count);
    }

    @Test
    void aFewSlowAnswersDoNotHoldABurstBack() {
        scene.start();

        send(1, 10);
        send(500, 0);
        send(1, 10_000);

        assertThat(scene.north.attempts).hasSize(10_010);
    }

    @Test
    void aGatewayThatLeavesAnAttemptUnansweredForTwoSecondsIsLeft() {
        scene.start();
        scene.south.onAttempt = scene.south::ack;

        send(1, 1);
        scene.run(1990);
        assertThat(scene.visits).containsExactly(Site.NORTH);
        scene.run(30);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
        assertThat(scene.south.last().resubmission()).isTrue();
        assertThat(scene.answers).containsExactly("1 1 acked");
    }

    private void fillTheWindow() {
        scene.start();
        send(1, 200);
        send(200, 0);
        send(1, 10);
        assertThat(scene.north.attempts).hasSize(200);
    }

    private void send(int ms, int eachMs) {
        for (int step = 0; step < ms; step++) {
            for (int i = 0; i < eachMs; i++) {
                Action action = Scene.action(NEW, 1, 1, Integer.toString(++count));
                assertThat(scene.submit(action)).isTrue();
            }
            scene.run(1);
            for (int i = 0; i < acksEachMs && !unread.isEmpty() && waitMs(unread.getFirst()) >= distanceMs; i++) {
                longestWaitMs = Math.max(longestWaitMs, waitMs(unread.getFirst()));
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
