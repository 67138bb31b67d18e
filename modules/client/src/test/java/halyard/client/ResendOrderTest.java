package halyard.client;

import static halyard.client.Scene.action;
import static halyard.orders.ActionKind.CANCEL;
import static halyard.orders.ActionKind.NEW;
import static halyard.orders.ActionKind.REDUCE;
import static halyard.orders.ActionKind.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.SiteCode;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Site;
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
    void aCancelInDoubtKeepsItsPlaceAmongTheResends() {
        scene.start().order("a");
        scene.submit(action(CANCEL, 1, 1, "c"));
        scene.order("b");
        moveSouth();

        assertThat(south.attemptedIds()).containsExactly("a", "c", "b");
    }

    @Test
    void rejectedResendsKeepTheirOrderHoweverTheRejectsCome() {
        resend("a", "b", "c");
        for (int i : List.of(2, 1, 0)) {
            south.reject(south.attempts.get(i));
            scene.run(50);
        }

        assertThat(south.attemptedIds()).containsExactly("a", "b", "c", "a", "b", "c");
    }

    @Test
    void aResendWhoseRejectComesAfterALaterOnesAckIsNotSentAgain() {
        resend("a", "b");
        south.ack(south.last());
        scene.run(50);
        south.reject(south.attempts.get(0));
        scene.run(1800);

        assertThat(south.attemptedIds()).containsExactly("a", "b");
        assertThat(scene.answers).containsExactly("2 b acked", "1 a UNKNOWN");
    }

    @Test
    void aRejectedResendIsNotSentBehindALaterOneThatMayHaveBeenTaken() {
        resend("a", "b");
        south.reject(south.attempts.get(0));
        south.unknown(south.last());
        scene.run(300);

        assertThat(south.attemptedIds()).containsExactly("a", "b", "b");
    }

    @Test
    void anOrderInDoubtIsNotSentBehindALaterOneThatWasOnItsWay() {
        scene.start().order("a");
        scene.order("b");
        scene.run(1);
        north.unknown(north.attempts.get(0));
        scene.run(50);
        north.ack(north.attempts.get(1));
        scene.run(300);

        assertThat(north.attemptedIds()).containsExactly("a", "b");
    }

    /** North rejected the first and took the second, and then died with both answers. */
    @Test
    @KnownBug("java-resend-follows-later-one")
    void anOrderWhoseRejectWasLostIsNotSequencedBehindALaterOneInDoubt() {
        south.onAttempt = attempt -> {
            south.sequencedTag = attempt.tag();
            south.ack(attempt, 0, attempt.clientId().equals("b"));
        };
        resend("a", "b");

        assertThat(scene.answers).contains("2 b acked").doesNotContain("1 a acked");
    }

    @Test
    void neitherAnotherShardNorAnOrderThatLeavesDuringTheDoubtStopsAResend() {
        scene.start().order("a");
        scene.submit(action(NEW, 1, 2, "elsewhere"));
        moveSouth();
        scene.submit(action(NEW, 2, 1, "acked"));
        scene.submit(action(NEW, 2, 1, "slow"));
        scene.run(1);
        south.ack(south.attempts.get(2));
        south.reject(south.attempts.get(0));
        scene.run(50);

        assertThat(south.attemptedIds()).containsExactly("a", "elsewhere", "acked", "slow", "a");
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
    void aMassCancelInDoubtKeepsItsPlaceAmongTheResends() {
        var heard = new ArrayList<String>();
        south.onAttempt = attempt -> heard.add(attempt.clientId() + " after " + south.massCancels.size());
        scene.delay(Site.SOUTH, 5);
        scene.start().order("earlier");
        scene.client.massCancel(MassCancel.ofQuotes(1, 0, ClientId.of("pull")), noting());
        scene.order("later");
        moveSouth();

        assertThat(heard).containsExactly("earlier after 0", "later after 1");
        assertThat(south.massCancels).hasSize(1);
    }

    /** The venue can't say whose attempt it was that had used the ID. */
    @Test
    @KnownBug("own-resend-called-repeat")
    void itsOwnResendOfAMassCancelIsNoRepeat() {
        var repeats = new ArrayList<Boolean>();
        scene.start().client.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("new")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult result) {
                repeats.add(result.repeat());
            }

            @Override
            public void onFailure(Failure failure) {
                failures.add(failure.kind());
            }
        });
        moveSouth();
        south.repeatMassCancel(south.massCancels.get(0));
        scene.run(10);

        assertThat(repeats).containsExactly(false);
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

    private void resend(String... ids) {
        scene.start();
        List.of(ids).forEach(scene::order);
        moveSouth();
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
