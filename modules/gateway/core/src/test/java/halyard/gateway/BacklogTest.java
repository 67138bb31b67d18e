package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a gateway does with the attempts that it has no credit for. */
class BacklogTest {
    private static final int CREDIT = GatewaySettings.DEFAULT.credit();

    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica primary = venue.shard.in(NORTH);
    private final RawClient loud = venue.logOn(1);
    private final RawClient quiet = venue.logOn(2);
    private final RawClient otherFirm = venue.logOn(TestVenue.OTHER_KEY, 1);
    private int ids;

    @Test
    void aBurstOfManyTimesTheCreditWaitsAndKeepsItsOrder() {
        sendOrders(loud, 1, 5 * CREDIT);
        venue.run(45);

        assertThat(primary.attempts)
                .isEqualTo(IntStream.rangeClosed(1, 5 * CREDIT)
                        .mapToObj(id -> "id-" + id + "@" + venue.shard.epoch)
                        .toList());
        assertThat(rejects(loud)).isZero();
    }

    @Test
    void withoutAnyCreditAnOrderIsRejectedAfterTheTakeoverTimeout() {
        useUpOrderCredit();
        sendOrders(loud, 1, 10);

        venue.run(115);
        assertThat(rejects(loud)).isZero();
        venue.run(10);
        assertThat(rejects(loud)).isEqualTo(10);

        primary.release(CREDIT, CREDIT);
        venue.run(10);
        assertThat(primary.attempts).hasSize(CREDIT);
    }

    @Test
    void ordersThatAreServedTooSlowlyAreRejectedOnceABurstWouldBeOver() {
        useUpOrderCredit();

        overload(45, () -> sendOrders(loud, 1, 150));
        assertThat(rejects(loud)).isZero();
        overload(10, () -> sendOrders(loud, 1, 150));
        assertThat(rejects(loud)).isPositive();
    }

    @Test
    void withASiteLostABacklogThatDrainsIsWaitedOut() {
        venue.shard.in(Site.SOUTH).become(Phase.RECOVERING, venue.shard.epoch);
        useUpOrderCredit();
        sendOrders(loud, 1, 150 * 50);

        overload(800, () -> sendOrders(loud, 1, 40));

        assertThat(rejects(loud)).isZero();
    }

    @Test
    void withASiteLostTrueOverloadIsStillRejectedAndTheWaitBounded() {
        venue.shard.in(Site.SOUTH).become(Phase.RECOVERING, venue.shard.epoch);
        useUpOrderCredit();

        overload(1000, () -> {
            sendOrders(loud, 1, 150);
            sendOrders(quiet, 1, 1);
        });

        assertThat(1000 * 150 - loud.answers.size()).as("300 ms of arrivals").isLessThan(300 * 150);
        assertThat(rejects(quiet)).isZero();
    }

    @Test
    void aStallOfThePrimaryIsNoOverload() {
        for (int ms = 0; ms < 200; ms++) {
            primary.withholding = ms >= 50 && ms < 130;
            if (ms == 130) {
                primary.release(CREDIT, CREDIT);
            }
            sendOrders(loud, 1, 200);
            venue.run(1);
        }
        venue.run(20);

        assertThat(rejects(loud)).isZero();
    }

    @Test
    void aCancelPassesItsSessionsWaitingOrdersAndAReduceDoesNot() {
        useUpOrderCredit();
        Action order = sell("waiting", 5, 100);
        loud.submit(order);
        loud.submit(amend(ActionKind.REDUCE, "own-reduce", order, 1, 0));
        loud.submit(cancel("cancel", order));
        venue.run(1);
        quiet.submit(amend(ActionKind.REDUCE, "other-reduce", order, 1, 0));
        venue.run(5);
        primary.release(10, 0);
        venue.run(5);

        assertThat(sentAfter(CREDIT)).containsExactly("cancel", "other-reduce", "waiting", "own-reduce");
    }

    @Test
    void anOrderDoesNotPassItsSessionsWaitingCancel() {
        primary.withholding = true;
        sendCancels(loud, CREDIT);
        loud.submit(cancel("cancel", sell("gone", 1, 100)));
        loud.submit(sell("behind", 1, 100));
        venue.run(5);
        quiet.submit(sell("other", 1, 100));
        venue.run(5);
        primary.release(0, 1);
        venue.run(5);

        assertThat(sentAfter(CREDIT)).containsExactly("other", "cancel", "behind");
    }

    @Test
    void cancelsAndReducesWaitLongAfterOrdersWouldBeRejected() {
        primary.withholding = true;
        sendCancels(loud, CREDIT + 100);
        loud.submit(amend(ActionKind.REDUCE, "reduce", sell("gone", 1, 100), 1, 0));
        venue.run(1000);
        primary.release(0, CREDIT);
        venue.run(10);

        assertThat(loud.answers).hasSize(CREDIT + 101);
        assertThat(rejects(loud)).isZero();
    }

    @Test
    void theCancelsThatWereHeldForOneSessionAllFit() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        sendCancels(loud, 80_000);
        venue.run(100);
        venue.shard.lead(NORTH);
        venue.run(5);
        loud.submit(amend(ActionKind.REDUCE, "reduce", sell("gone", 1, 100), 1, 0));
        venue.run(1000);

        assertThat(loud.answers.size()).isEqualTo(80_001);
        assertThat(rejects(loud)).isZero();
    }

    @Test
    void heldCancelsThatAPrimaryCameTooLateForAreNotCalledOverload() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        sendCancels(loud, 2 * CREDIT);
        venue.run(1450);
        primary.withholding = true;
        venue.shard.lead(NORTH);
        venue.run(200);

        assertThat(loud.answers).anyMatch(answer -> answer.contains("NO_PRIMARY"));
        assertThat(loud.answers).noneMatch(answer -> answer.contains("OVERLOAD"));
    }

    @Test
    void aFloodOfCancelsTakesTheRejectsAndOthersTradeOn() {
        primary.withholding = true;
        for (int ms = 0; ms < 400; ms++) {
            sendCancels(loud, 1000);
            sendCancels(quiet, 1);
            sendOrders(otherFirm, 1, 1);
            primary.release(50, 50);
            venue.run(1);
        }
        primary.release(50, 50);
        venue.run(5);

        assertThat(rejects(loud)).isPositive();
        assertThat(List.of(rejects(quiet), rejects(otherFirm))).containsOnly(0L);
        assertThat(List.of(quiet.answers.size(), otherFirm.answers.size())).containsOnly(400);
    }

    @Test
    void overloadKeepsTheShardBusyAndTheWaitShort() {
        useUpOrderCredit();
        overload(100, () -> sendOrders(loud, 1, 150));
        int before = primary.attempts.size();
        overload(200, () -> sendOrders(loud, 1, 150));

        assertThat(primary.attempts.size() - before).isGreaterThan(200 * 45);
        assertThat(300 * 150 - loud.answers.size()).as("4 ms of waiting orders").isLessThan(4 * 50);
    }

    @Test
    void aSlightOverloadIsShedTooAndSheddingEndsWithIt() {
        useUpOrderCredit();
        overload(1200, () -> sendOrders(loud, 1, 51));
        assertThat(rejects(loud)).isPositive();

        overload(500, () -> sendOrders(loud, 1, 10));
        long shed = rejects(loud);
        primary.withholding = false;
        sendOrders(loud, 1, 5 * CREDIT);
        venue.run(45);

        assertThat(rejects(loud)).isEqualTo(shed);
    }

    @Test
    void aLoudSessionTakesTheRejectsAndAQuietOneTradesOn() {
        useUpOrderCredit();
        overload(300, () -> {
            sendOrders(loud, 1, 150);
            sendOrders(quiet, 1, 1);
        });
        venue.run(20);
        // Only the last order may still wait, having come just behind the last credit. One turn serves it.
        assertThat(quiet.answers).hasSizeGreaterThanOrEqualTo(299);
        primary.release(2, 0);
        venue.run(20);

        assertThat(rejects(loud)).isBetween(29_000L, 30_500L);
        assertThat(quiet.answers).hasSize(300);
        assertThat(rejects(quiet)).isZero();
    }

    @Test
    void aFirmGetsItsShareHoweverManySessionsAnotherFloodsFrom() {
        List<RawClient> flood = IntStream.range(10, 40)
                .mapToObj(session -> venue.logOn(session))
                .toList();
        useUpOrderCredit();
        overload(300, () -> {
            flood.forEach(client -> sendOrders(client, 1, 5));
            sendOrders(otherFirm, 1, 15);
        });
        primary.release(50, 0);
        venue.run(20);

        assertThat(otherFirm.answers).hasSize(300 * 15);
        assertThat(rejects(otherFirm)).isZero();
        assertThat(flood.stream().mapToLong(BacklogTest::rejects).sum()).isGreaterThan(30_000);
    }

    @Test
    void theQuietAreNotRejectedWhenCreditComesInFitsAndStarts() {
        useUpOrderCredit();
        for (int ms = 0; ms < 600; ms++) {
            sendOrders(loud, 1, 300);
            sendOrders(quiet, 1, 2);
            sendOrders(otherFirm, 1, 5);
            primary.release(ms % 30 == 0 ? 3000 : 0, 0);
            venue.run(1);
        }
        primary.release(CREDIT, 0);
        venue.run(20);

        assertThat(rejects(loud)).isGreaterThan(100_000);
        assertThat(List.of(rejects(quiet), rejects(otherFirm))).containsOnly(0L);
        assertThat(List.of(quiet.answers.size(), otherFirm.answers.size())).containsExactly(1200, 3000);
    }

    @Test
    void ordersBehindTheirOwnCancelsAreNotRejectedForAnotherSessionsFloodOfCancels() {
        primary.withholding = true;
        for (int ms = 0; ms < 400; ms++) {
            sendCancels(loud, 200);
            sendCancels(quiet, 1);
            sendOrders(quiet, 1, 2);
            primary.release(50, ms % 20 == 0 ? 2000 : 0);
            venue.run(1);
        }
        primary.release(CREDIT, CREDIT);
        venue.run(20);

        assertThat(quiet.answers).hasSize(1200);
        assertThat(rejects(quiet)).isZero();
    }

    @Test
    void aFloodedInstrumentTakesItsSessionsRejects() {
        useUpOrderCredit();
        overload(100, () -> sendOrders(loud, 1, 150));
        List<String> calm = new ArrayList<>();
        overload(200, () -> {
            sendOrders(loud, 1, 150);
            sendOrders(loud, 3, 1);
            calm.add("id-" + ids);
        });
        overload(20, () -> {});

        assertThat(sentAfter(CREDIT).stream().filter(calm::contains).count()).isEqualTo(200);
    }

    @Test
    void aResubmissionThatIsTurnedAwayStillGetsItsFirstOutcome() {
        Action order = sell("first", 1, 100);
        loud.submit(order);
        venue.run(5);
        useUpOrderCredit();
        loud.resubmit(order);
        venue.run(140);

        assertThat(loud.answers)
                .filteredOn(answer -> answer.contains("first RESTED #1"))
                .hasSize(2);
    }

    @Test
    void cancelsThatWaitedForAPrimaryAllGoBeforeAnyNewOrder() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        sendCancels(loud, CREDIT + 100);
        venue.run(10);
        primary.withholding = true;
        venue.shard.lead(NORTH);
        venue.run(5);
        quiet.submit(sell("order", 1, 100));
        venue.run(5);
        primary.release(0, CREDIT);
        venue.run(5);

        assertThat(sentAfter(0)).hasSize(CREDIT + 101).last().isEqualTo("order");
    }

    @Test
    void slowAcksAloneShedNothing() {
        venue.shard.replicas.forEach(replica -> replica.stalled = true);
        for (int i = 0; i < 10; i++) {
            sendOrders(loud, 1, 100);
            venue.run(100);
        }
        venue.shard.replicas.forEach(replica -> replica.stalled = false);
        venue.run(100);

        assertThat(loud.answers).hasSize(1000);
        assertThat(rejects(loud)).isZero();
    }

    @Test
    void whileTheGatewayIsBehindItsEventsOnlyQuietSessionsAndCancelsPass() {
        primary.holdingEvents = true;
        sendOrders(loud, 1, 100);
        venue.run(200);
        sendOrders(loud, 1, 100);
        venue.run(300);
        assertThat(loud.answers).isEmpty();

        sendOrders(loud, 1, 10);
        sendOrders(quiet, 1, 10);
        loud.submit(cancel("cancel", sell("id-1", 1, 100)));
        venue.run(10);
        primary.holdingEvents = false;
        venue.run(100);
        sendOrders(loud, 1, 100);
        venue.run(20);

        assertThat(loud.answers).hasSize(311);
        assertThat(rejects(loud)).isEqualTo(10);
        assertThat(quiet.answers).hasSize(10);
        assertThat(rejects(quiet)).isZero();
    }

    @Test
    void oneLateAttemptAmongPromptOnesShedsNothing() {
        primary.swallowing = true;
        sendOrders(quiet, 1, 1);
        venue.run(10);
        primary.swallowing = false;
        for (int i = 0; i < 10; i++) {
            sendOrders(loud, 1, 100);
            venue.run(100);
        }

        assertThat(loud.answers).hasSize(1000);
        assertThat(rejects(loud)).isZero();
    }

    @Test
    void ordersThatWaitBehindTheirOwnCancelsGetNoOtherFirmsRejected() {
        primary.withholding = true;
        sendCancels(loud, 2 * CREDIT);

        for (int ms = 0; ms < 300; ms++) {
            sendOrders(loud, 1, 5);
            sendOrders(otherFirm, 1, ms % 10 == 0 ? 500 : 0);
            primary.release(CREDIT, 1);
            venue.run(1);
        }

        assertThat(rejects(loud)).isPositive();
        assertThat(rejects(otherFirm)).isZero();
    }

    private void useUpOrderCredit() {
        primary.withholding = true;
        sendOrders(venue.logOn(3), 1, CREDIT);
        venue.run(5);
    }

    /** The primary takes 50 orders in each millisecond. */
    private void overload(int ms, Runnable eachMs) {
        for (int i = 0; i < ms; i++) {
            eachMs.run();
            primary.release(50, 0);
            venue.run(1);
        }
    }

    private List<String> sentAfter(int count) {
        return primary.attempts.stream()
                .skip(count)
                .map(attempt -> attempt.substring(0, attempt.indexOf('@')))
                .toList();
    }

    private void sendOrders(RawClient client, int instrument, int count) {
        for (int i = 0; i < count; i++) {
            Action order = sell("id-" + ++ids, 1, 100);
            order.instrument = instrument;
            order.account = client.equals(otherFirm) ? TestVenue.OTHER_ACCOUNT : 1;
            client.submit(order);
        }
    }

    private void sendCancels(RawClient client, int count) {
        IntStream.range(0, count).forEach(unused -> client.submit(cancel("id-" + ++ids, sell("gone", 1, 100))));
    }

    private static long rejects(RawClient client) {
        return client.answers.stream()
                .filter(answer -> answer.endsWith("OVERLOAD"))
                .count();
    }
}
