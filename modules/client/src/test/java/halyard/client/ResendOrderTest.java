package halyard.client;

import static halyard.client.Scene.action;
import static halyard.orders.ActionKind.NEW;
import static halyard.orders.ActionKind.REDUCE;
import static halyard.orders.ActionKind.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.SiteCode;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every change here is to the order "ref". */
class ResendOrderTest {
    private final Scene scene = new Scene();
    private final ScriptedGateway north = scene.north;
    private final ScriptedGateway south = scene.south;
    private final List<Failure.Kind> failures = new ArrayList<>();

    @Test
    void aLostReduceIsNotSentBehindAReplaceThatWasAcked() {
        scene.start().submit(action(REDUCE, 1, 1, "lost"));
        scene.submit(action(REPLACE, 1, 1, "later"));
        scene.run(1);
        north.ack(north.last());
        scene.run(100);
        north.unknown(north.attempts.get(0));
        scene.run(1850);

        assertThat(north.attemptedIds()).containsExactly("lost", "later");
        assertThat(scene.answers).containsExactly("2 later acked", "1 lost UNKNOWN");
    }

    @Test
    void onlyTheLastOfAnOrdersActionsIsSentAgainAndReportsSettleTheRest() {
        scene.start().order("ref");
        scene.submit(action(REPLACE, 1, 1, "first"));
        scene.submit(action(REPLACE, 1, 1, "second"));
        scene.submit(action(REDUCE, 1, 1, "third"));
        scene.order("other");
        moveSouth();
        assertThat(south.attemptedIds()).containsExactly("third", "other");

        south.ack(north.attempts.get(0));
        List.copyOf(south.attempts).forEach(south::ack);
        scene.run(1);
        scene.submit(action(REPLACE, 1, 1, "fourth"));
        scene.run(1850);

        assertThat(south.attemptedIds()).containsExactly("third", "other", "fourth");
        assertThat(scene.answers).contains("1 ref acked", "2 first UNKNOWN", "3 second UNKNOWN", "4 third acked");
    }

    @Test
    void aRejectedReplaceIsNotSentBehindALaterOneWhateverTheRetries() {
        scene.start(settings -> settings.withRetries(Retries.ALL)).submit(action(REPLACE, 1, 1, "first"));
        scene.submit(action(REPLACE, 1, 1, "second"));
        scene.run(1);
        north.reject(north.attempts.get(0));
        scene.run(100);

        assertThat(north.attemptedIds()).containsExactly("first", "second");
        assertThat(scene.answers).containsExactly("1 first REJECTED");
    }

    @Test
    void anOrderIsNotSentBehindAMassCancelThatCoversIt() {
        scene.start().order("covered");
        scene.submit(action(NEW, 2, 1, "spared"));
        massCancel();
        moveSouth();

        assertThat(south.attemptedIds()).containsExactly("spared");
        assertThat(south.massCancels).hasSize(1);
    }

    @Test
    void aMassCancelIsNotSentBehindAnOrderThatItWouldCover() {
        scene.start();
        massCancel();
        scene.order("later");
        moveSouth();

        assertThat(south.massCancels).isEmpty();
        assertThat(south.attemptedIds()).containsExactly("later");
        assertThat(failures).containsExactly(Failure.Kind.UNKNOWN);
    }

    @Test
    void ordersThatARejectedMassCancelWouldCoverDoNotPassIt() {
        scene.start();
        massCancel();
        scene.run(1);
        north.reject(north.massCancels.get(0), 0, SiteCode.NONE);
        scene.run(1);

        scene.order("covered");
        scene.submit(action(NEW, 2, 1, "spared"));
        scene.run(100);

        assertThat(scene.answers).containsExactly("1 covered REJECTED");
        assertThat(north.attemptedIds()).containsExactly("spared");
        assertThat(north.massCancels).hasSize(2);
    }

    @Test
    void openQueriesLeaveRoomForAMassCancel() {
        scene.start();
        for (int i = 0; i <= Queries.MAX_OPEN; i++) {
            scene.client.orderStatus(1, 1, ClientId.of("a"), noting());
        }
        massCancel();
        scene.run(1);

        assertThat(north.massCancels).hasSize(1);
        assertThat(failures).as("the query past the limit").containsExactly(Failure.Kind.REJECTED);
    }

    @Test
    void aReduceHasADeadline() {
        Action reduce = action(REDUCE, 1, 1, "reduce");
        scene.start().submit(reduce);
        scene.run(1);

        assertThat(north.last().deadlineNs() - north.last().atNs()).isBetween(1_490_000_000L, 1_500_000_000L);
    }

    private void moveSouth() {
        scene.run(1);
        north.drop();
        scene.run(100);
    }

    private void massCancel() {
        scene.client.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("pull")), noting());
    }

    private <T> Reply<T> noting() {
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {}

            @Override
            public void onFailure(Failure failure) {
                failures.add(failure.kind());
            }
        };
    }
}
