package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.buy;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a South client is told about its attempts at a North primary. */
class AnswersTest {
    private final TestVenue venue = new TestVenue(SOUTH);
    private final ScriptedShard shard = venue.shard;
    private final ScriptedReplica north = shard.in(NORTH);
    private final RawClient client = venue.logOn(1);
    private final Action order = sell("a", 10, 100);

    @Test
    void eachPartyGetsItsOwnSideOfATrade() {
        RawClient taker = venue.logOn(2);
        Action bid = buy("b", 20, 100);
        client.submit(order);
        client.submit(sell("a2", 3, 101));
        client.submit(sell("a3", 4, 101));
        venue.run(5);
        taker.submit(bid);
        taker.submit(amend(ActionKind.REPLACE, "b2", bid, 30, 101));
        venue.run(5);

        assertThat(taker.answers)
                .containsExactly(
                        "b RESTED #4",
                        "b took BUY 10@100 left 10 fill 0",
                        "b2 RESTED #5",
                        "b took BUY 3@101 left 17 fill 0",
                        "b took BUY 4@101 left 13 fill 1");
        assertThat(client.answers)
                .endsWith(
                        "a made SELL 10@100 left 0 fill 0",
                        "a2 made SELL 3@101 left 0 fill 0",
                        "a3 made SELL 4@101 left 0 fill 1");
        assertThat(client.reportNumbers).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void aResubmissionThatDiesWithItsEpochIsLookedUp() {
        client.submit(order);
        venue.run(5);
        north.swallowing = true;
        client.resubmit(order);
        venue.run(5);

        shard.lead(SOUTH);
        venue.run(5);

        assertThat(client.answers).containsExactly("a RESTED #1", "repeat a RESTED #1");
    }

    @Test
    void aResubmissionWhoseLookupIsGivenUpIsUnknownAtOnce() {
        north.givesUpLookups = true;

        client.resubmit(order);
        venue.run(5);

        assertThat(client.answers).containsExactly("unknown 1");
    }

    @Test
    void badActionsAreInvalidAndNeverSent() {
        Action foreign = sell("f", 1, 1);
        foreign.account = TestVenue.OTHER_ACCOUNT;
        Action unlisted = sell("u", 1, 1);
        unlisted.instrument = 5;
        List.of(foreign, unlisted, sell("q", 0, 1)).forEach(client::submit);
        RawClient watcher = venue.logOn(0);
        watcher.submit(order);
        venue.run(5);

        assertThat(client.answers)
                .containsExactly(
                        "invalid: the account is not the firm's",
                        "invalid: the quantity must be 1 to 10^12 lots",
                        "invalid: there is no such instrument");
        assertThat(watcher.answers).containsExactly("invalid: session 0 can't send actions");
        assertThat(north.attempts).isEmpty();
    }

    @Test
    void twoSubmitsGetTwoAnswersWhenTheEngineAnswersOnlyOne() {
        venue.restElsewhere(9, "m", 1);
        north.swallowing = true;
        client.submit(buy("b", 1, 100));
        venue.run(5);
        north.swallowing = false;
        client.resubmit(buy("b", 1, 100));
        venue.run(2000);

        assertThat(client.answers)
                .containsExactlyInAnyOrder(
                        "b TRADED #2",
                        "b took BUY 1@100 left 0 fill 0",
                        "repeat b TRADED #2",
                        "repeat b took BUY 1@100 left 0 fill 0");
    }

    @Test
    void eachOfManyUnmarkedAttemptsWithOneIdGetsItsAnswer() {
        for (int i = 0; i < 80; i++) {
            client.submit(order);
        }
        venue.run(2000);

        assertThat(client.answers).hasSize(80).containsOnlyOnce("a RESTED #1");
        assertThat(client.answers).containsOnly("a RESTED #1", "repeat a RESTED #1");
    }

    @Test
    void anAttemptThatLaterOnesHavePassedIsStillFoundByItsId() {
        north.swallowing = true;
        client.submit(order);
        venue.run(5);
        north.swallowing = false;
        client.submit(sell("b", 1, 100));
        venue.run(5);
        client.submit(order);
        venue.run(2000);

        assertThat(client.answers).containsExactly("b RESTED #1", "a RESTED #2", "repeat a RESTED #2");
    }

    @Test
    void aLateRepeatForASettledAttemptIsIgnored() {
        venue.world.network().block(NORTH.ordinal(), SOUTH.ordinal());
        client.submit(order);
        client.resubmit(order);
        venue.run(20);
        venue.world.network().heal();
        venue.run(2000);

        assertThat(client.answers).containsExactly("a RESTED #1", "repeat a RESTED #1");
    }

    @Test
    void aLongRepeatComesWholeAndInOrder() {
        venue.run(5); // Until its reports are live, even a first outcome may come as a copy.
        venue.restElsewhere(9, "m", 2000);
        client.submit(buy("b", 2000, 100));
        venue.run(200);
        List<String> first = List.copyOf(client.answers);
        client.answers.clear();
        client.resubmit(buy("b", 1, 1));
        venue.run(200);

        assertThat(first).hasSize(2001);
        assertThat(client.answers)
                .isEqualTo(first.stream().map(line -> "repeat " + line).toList());
    }

    @Test
    void aTakeoverKillsOldAttemptsAndSendsCancelsFirst() {
        client.submit(order);
        venue.run(5);
        north.loop.killSilently();
        client.submit(sell("lost", 1, 100));
        client.submit(amend(ActionKind.REDUCE, "r", order, 1, 0));
        client.submit(cancel("c1", order));
        venue.run(250);
        client.submit(sell("early", 1, 100));
        client.submit(cancel("c2", order));
        venue.run(10);
        assertThat(client.answers).containsExactly("a RESTED #1", "reject 5 NO_PRIMARY");

        shard.lead(SOUTH);
        venue.run(1);
        client.submit(sell("next", 1, 100));
        venue.run(2000);

        assertThat(client.answers.subList(2, 4)).containsExactly("reject 2 EPOCH_ENDED", "reject 3 EPOCH_ENDED");
        assertThat(shard.in(SOUTH).attempts).containsExactly("c1@4", "c2@4", "next@4");
        assertThat(client.answers).hasSize(7).contains("c1 CANCELLED #2");
    }

    @Test
    void anAttemptThatTheOldPrimarySequencedIsAckedThoughTheNewOneSpeaksFirst() {
        shard.in(SOUTH).stalled = true;
        client.submit(order);
        venue.run(5);
        north.loop.killSilently();
        shard.lead(WEST);
        venue.run(100);
        assertThat(client.answers).isEmpty();
        venue.run(2000);

        assertThat(client.answers).containsExactly("a RESTED #1");
    }

    @Test
    void aCancelInDoubtIsNeverCalledDeadOnTheNewPrimarysWordAlone() {
        shard.in(SOUTH).stalled = true;
        shard.in(WEST).stalled = true;
        venue.world.network().block(NORTH.ordinal(), SOUTH.ordinal());
        north.swallowing = true;
        client.submit(cancel("c", order));
        venue.run(5);
        shard.in(SOUTH).rejecting = RejectCause.OVERLOAD;
        shard.in(SOUTH).become(Phase.PRIMARY, 4);
        venue.run(50);
        assertThat(shard.in(SOUTH).attempts).containsExactly("c@4");
        assertThat(client.answers).isEmpty();

        shard.sequence(north.swallowed.get(0));
        shard.in(SOUTH).stalled = false;
        shard.lead(SOUTH);
        venue.run(2000);
        assertThat(client.answers).containsExactly("c REFUSED_NO_OPEN_ORDER #1");
    }

    @Test
    void withoutAPrimaryEveryAttemptIsAnsweredWithinTwoSeconds() {
        north.loop.killSilently();
        client.submit(order);
        venue.run(250);
        client.submit(cancel("c", order));
        venue.run(1200);
        assertThat(client.answers).isEmpty();
        shard.in(SOUTH).become(Phase.SEEKING, 3);
        shard.in(WEST).become(Phase.SEEKING, 3);
        venue.run(400);

        assertThat(client.answers).containsExactly("unknown 1", "reject 2 NO_PRIMARY");
        assertThat(client.reachable).isFalse();
    }

    @Test
    void withoutAPrimaryAResubmissionIsStillLookedUp() {
        client.submit(order);
        venue.run(5);
        north.loop.kill();
        venue.run(5);
        client.resubmit(order);
        client.resubmit(sell("never", 1, 1));
        venue.run(5);

        assertThat(shard.in(SOUTH).attempts).containsExactly("a@0", "never@0");
        assertThat(client.answers).containsExactly("a RESTED #1", "repeat a RESTED #1", "reject 3 NO_PRIMARY");
    }

    @Test
    void aGatewayThatIsCutOffFromThePrimaryNamesASiteThatIsNot() {
        venue.world.network().cut(NORTH.ordinal(), SOUTH.ordinal());
        venue.run(700);
        client.submit(order);
        venue.run(1);
        venue.world.network().heal();
        venue.run(100);
        client.submit(order);
        venue.run(5);

        assertThat(client.answers).containsExactly("reject 1 UNREACHABLE try WEST", "a RESTED #1");
    }

    @Test
    void aDeposedPrimaryGetsNoMoreAttempts() {
        north.stalled = true;
        shard.lead(SOUTH);
        venue.run(100);
        client.submit(order);
        venue.run(5);

        assertThat(north.attempts).isEmpty();
        assertThat(client.answers).containsExactly("a RESTED #1");
    }

    @Test
    void aCancelWaitsOutAHandoverWithoutBouncing() {
        north.rejecting = RejectCause.EPOCH_ENDED;
        client.submit(cancel("c", order));
        venue.run(20);
        shard.lead(SOUTH);
        venue.run(5);

        assertThat(north.attempts).hasSizeBetween(1, 2);
        assertThat(client.answers).containsExactly("c REFUSED_NO_OPEN_ORDER #1");
    }

    @Test
    void pausesOfThePrimaryOrOfTheGatewayCauseNoRejects() {
        for (int i = 0; i < 40; i++) {
            FakeLoop paused = i % 2 == 0 ? north.loop : venue.gateway;
            paused.pause();
            venue.run(i % 4 == 3 ? 3000 : 80);
            // Without a deadline, a gateway that wakes can't tell that the order is new.
            client.deadlineNs = i % 4 == 3 ? venue.gateway.nanoTime() + 1000 * TestVenue.MS : 0;
            client.submit(sell("early" + i, 1, 100));
            venue.run(1);
            paused.resume();
            client.submit(sell("late" + i, 1, 100));
            venue.run(37);
        }

        assertThat(client.answers).hasSize(80).allMatch(answer -> answer.contains("RESTED"));
    }

    @Test
    void aFloodLeavesRoomForOtherSessionsAndForCancels() {
        RawClient quiet = venue.logOn(2);
        north.swallowing = true;
        for (int i = 0; i < 1000; i++) {
            client.submit(sell("flood" + i, 1, 100));
        }
        venue.run(5);
        north.swallowing = false;
        assertThat(client.answers).hasSize(1000 - 96).allMatch(answer -> answer.endsWith("OVERLOAD"));
        client.answers.clear();

        quiet.submit(order);
        venue.run(5);
        client.resubmit(order);
        client.submit(cancel("c", order));
        venue.run(5);

        assertThat(quiet.answers).containsExactly("a RESTED #1");
        assertThat(client.answers).containsExactlyInAnyOrder("repeat a RESTED #1", "c CANCELLED #2");
    }

    @Test
    void theEnginesOverloadReachesTheClient() {
        north.rejecting = RejectCause.OVERLOAD;
        client.submit(order);
        venue.run(2000);

        assertThat(client.answers).containsExactly("reject 1 OVERLOAD");
    }
}
