package halyard.client;

import static halyard.client.Scene.action;
import static halyard.orders.ActionKind.CANCEL;
import static halyard.orders.ActionKind.NEW;
import static halyard.orders.ActionKind.REDUCE;
import static halyard.orders.ActionKind.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.SiteCode;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.RiskChange;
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
    void nothingIsResentUntilTheBarrierPassesAndThenAllInTheirOrder() {
        south.passesBarriers = false;
        scene.start().order("ref");
        scene.submit(action(REPLACE, 1, 1, "first"));
        scene.submit(action(REPLACE, 1, 1, "second"));
        scene.order("other");
        moveSouth();
        south.reject(south.barriers[0], 0, SiteCode.NONE);
        scene.run(100);
        assertThat(south.attempts).isEmpty();

        south.ack(north.attempts.get(0));
        south.passBarrier(0);
        scene.run(1);

        assertThat(south.attemptedIds()).containsExactly("first", "second", "other");
        assertThat(south.barriers[1]).as("a shard with no doubts").isZero();
        assertThat(scene.answers).containsExactly("1 ref acked");
    }

    @Test
    void withoutABarrierNoDoubtEndsAsRejected() {
        north.passesBarriers = false;
        south.passesBarriers = false;
        resend("a");
        scene.order("b");
        scene.run(1);
        south.ack(south.last());
        scene.run(1850);

        assertThat(scene.answers).containsExactly("2 b acked", "1 a UNKNOWN");
    }

    @Test
    void aRejectedOrderIsNotSentBehindALaterOneWhateverTheRetries() {
        scene.start(settings -> settings.withRetries(Retries.ALL)).order("first");
        scene.order("second");
        scene.run(1);
        north.reject(north.attempts.get(0));
        scene.run(100);
        north.ack(north.attempts.get(1));
        scene.run(100);

        assertThat(north.attemptedIds()).containsExactly("first", "second");
        assertThat(scene.answers).containsExactly("2 second acked", "1 first REJECTED");
    }

    @Test
    void aCancelInDoubtGoesAheadOfTheResends() {
        scene.start().order("a");
        scene.submit(action(CANCEL, 1, 1, "c"));
        scene.order("b");
        moveSouth();

        assertThat(south.attemptedIds()).containsExactly("c", "a", "b");
    }

    @Test
    void retriedRejectsKeepTheirOrderHoweverTheyComeAndNewCallsWaitBehindThem() {
        scene.start(settings -> settings.withRetries(Retries.ALL));
        List.of("a", "b", "c").forEach(scene::order);
        scene.run(1);
        for (int i : List.of(2, 1, 0)) {
            north.reject(north.attempts.get(i));
            scene.run(1);
            scene.order("new" + i);
            scene.run(50);
        }

        assertThat(north.attemptedIds()).containsExactly("a", "b", "c", "a", "b", "c", "new2", "new1", "new0");
    }

    @Test
    void aResendsRejectIsTheEndOfItsCall() {
        resend("a", "b");
        south.ack(south.last());
        scene.run(50);
        south.reject(south.attempts.get(0));
        scene.run(1800);

        assertThat(south.attemptedIds()).containsExactly("a", "b");
        assertThat(scene.answers).containsExactly("2 b acked", "1 a REJECTED");
    }

    @Test
    void anOrderIsNotSentBehindALaterOneThatMayHaveBeenTaken() {
        scene.start();
        List.of("a", "b").forEach(scene::order);
        scene.run(1);
        List.copyOf(north.attempts).forEach(north::unknown);
        scene.run(300);

        assertThat(north.attemptedIds()).containsExactly("a", "b", "b");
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
    void anOrderWhoseRejectWasLostIsNotSequencedBehindALaterOneInDoubt() {
        south.passesBarriers = false;
        resend("a", "b");
        south.ack(north.attempts.get(1));
        south.passBarrier(0);
        scene.run(100);

        assertThat(south.attempts).isEmpty();
        assertThat(scene.answers).containsExactly("2 b acked", "1 a REJECTED");
    }

    @Test
    void aCallOnAnotherBookPassesADoubtButOneOnAnotherShardDoesNot() {
        south.passesBarriers = false;
        scene.start().order("a");
        scene.submit(action(NEW, 1, 2, "elsewhere"));
        moveSouth();
        scene.submit(action(NEW, 2, 3, "later"));
        scene.run(1);
        south.passBarrier(0);
        south.passBarrier(1);
        scene.run(50);
        south.ack(south.attempts.get(0));
        scene.run(50);

        assertThat(south.attemptedIds()).containsExactly("later", "elsewhere");
        assertThat(scene.answers).containsExactly("3 later acked", "1 a REJECTED");
    }

    @Test
    void aCallThatAListenerMakesAtTheBarrierIsFollowedByNoResend() {
        south.passesBarriers = false;
        resend("a", "b", "c");
        south.onAttempt = south::ack;
        scene.onAnswer = () -> {
            scene.onAnswer = () -> {};
            scene.order("new");
        };
        south.ack(north.attempts.get(1));
        south.passBarrier(0);
        scene.run(100);

        assertThat(south.attemptedIds()).containsExactly("new");
        assertThat(scene.answers).containsExactly("2 b acked", "1 a REJECTED", "4 new acked", "3 c REJECTED");
    }

    @Test
    void aSharerResendsWithoutABarrierButOnlyTheLastActionOnAnOrder() {
        scene.beforeStart = ClientCore::shareSession;
        scene.start().order("other");
        scene.order("ref");
        scene.submit(action(REPLACE, 1, 1, "last"));
        moveSouth();
        List.copyOf(south.attempts).forEach(south::reject);
        scene.run(1);
        scene.order("new");
        scene.run(1900);

        assertThat(south.sharesSession).isTrue();
        assertThat(south.generations).isEmpty();
        assertThat(south.barriers).containsOnly(0);
        assertThat(south.attemptedIds()).containsExactly("other", "last", "other", "last");
        assertThat(scene.answers)
                .containsExactly("4 new REJECTED", "1 other UNKNOWN", "2 ref UNKNOWN", "3 last UNKNOWN");
    }

    @Test
    void norAnyOfItsEarlierCallsWithOneId() {
        scene.beforeStart = ClientCore::shareSession;
        scene.start().submit(action(REPLACE, 1, 1, "twice"));
        scene.submit(action(REPLACE, 1, 1, "twice"));
        scene.submit(action(REPLACE, 1, 1, "last"));

        moveSouth();

        assertThat(south.attemptedIds()).containsExactly("last");
    }

    @Test
    void norOneThatWasRejected() {
        scene.beforeStart = ClientCore::shareSession;
        scene.start(settings -> settings.withRetries(Retries.ALL)).submit(action(REPLACE, 1, 1, "rejected"));
        scene.submit(action(REPLACE, 1, 1, "last"));
        scene.run(1);
        north.reject(north.attempts.get(0));

        moveSouth();

        assertThat(south.attemptedIds()).containsExactly("last");
        assertThat(scene.answers).containsExactly("1 rejected REJECTED");
    }

    @Test
    void noOrderIsSentBehindALaterMassCancel() {
        scene.start().order("covered");
        scene.submit(action(NEW, 2, 1, "spared"));
        massCancel();
        moveSouth();

        assertThat(south.attempts).isEmpty();
        assertThat(scene.answers).containsExactly("1 covered REJECTED", "2 spared REJECTED");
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
    void aMassCancelInDoubtGoesAheadOfLaterResends() {
        var heard = new ArrayList<String>();
        south.onAttempt = attempt -> heard.add(attempt.clientId() + " after " + south.massCancels.size());
        scene.delay(Site.SOUTH, 5);
        scene.start().order("earlier");
        scene.client.massCancel(MassCancel.ofQuotes(1, 0, ClientId.of("pull")), noting());
        scene.order("later");
        moveSouth();

        assertThat(heard).containsExactly("later after 1");
        assertThat(south.massCancels).hasSize(1);
    }

    /** By that the venue knows that they are no repeats. */
    @Test
    void aMassCancelAndARiskChangeKeepTheirTagsWhenResent() {
        scene.start();
        massCancel();
        scene.client.changeRisk(ClientId.of("block"), RiskChange.block(1), noting());
        moveSouth();

        assertThat(south.controlTags)
                .hasSize(2)
                .doesNotHaveDuplicates()
                .allMatch(tag -> tag > Action.MAX_ATTEMPT_TAG)
                .isEqualTo(north.controlTags);
    }

    @Test
    void aRiskChangeIsNotSentBehindALaterOneThatItWouldUndo() {
        scene.start();
        scene.client.changeRisk(ClientId.of("unblock"), RiskChange.unblock(1), noting());
        scene.client.changeRisk(ClientId.of("other"), RiskChange.unblock(2), noting());
        scene.client.changeRisk(ClientId.of("block"), RiskChange.block(1), noting());
        scene.run(1);
        north.riskChanged(north.riskChanges.get(2));
        moveSouth();

        assertThat(south.controlTags).containsExactly(north.controlTags.get(1));
        assertThat(failures).containsExactly(Failure.Kind.UNKNOWN);
    }

    @Test
    void aDefaultLimitIsSentBehindAnAccountsOwnAndABlockBehindItsEqual() {
        scene.start();
        scene.client.changeRisk(ClientId.of("default"), RiskChange.limit(0, 0, 5, 5), noting());
        scene.client.changeRisk(ClientId.of("own"), RiskChange.limit(1, 0, 9, 9), noting());
        scene.client.changeRisk(ClientId.of("block"), RiskChange.block(1), noting());
        scene.client.changeRisk(ClientId.of("again"), RiskChange.block(1), noting());
        moveSouth();

        assertThat(south.controlTags).hasSize(4);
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
