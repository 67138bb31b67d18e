package halyard.client;

import static halyard.client.Scene.action;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.client.ScriptedGateway.Attempt;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubmissionTest {
    /** With the loops' own turns. */
    private static final long ROUND_TRIP_NS = 220_000;

    private final Scene scene = new Scene();
    private final ScriptedGateway north = scene.north;

    @Test
    void acksAreMatchedByAccountInstrumentAndIdInAnyOrder() {
        scene.start();
        scene.submit(action(ActionKind.NEW, 1, 1, "a"));
        scene.submit(action(ActionKind.NEW, 2, 1, "a"));
        scene.submit(action(ActionKind.NEW, 1, 2, "a"));
        scene.run(5);
        assertThat(north.attempts).hasSize(3).noneMatch(Attempt::resubmission);

        List.of(2, 0, 1).forEach(i -> north.ack(north.attempts.get(i)));
        scene.run(5);

        assertThat(scene.answers).containsExactly("3 a acked", "1 a acked", "2 a acked");
        assertThat(scene.client.outstanding()).isZero();
    }

    @Test
    void aFullWindowRefusesAllButCancels() {
        scene.start(settings -> settings.withWindow(8));
        IntStream.range(0, 8).forEach(i -> assertThat(scene.order("o" + i)).isTrue());

        assertThat(scene.order("more")).isFalse();
        assertThat(scene.submit(action(ActionKind.CANCEL, 1, 1, "c1"))).isTrue();
        assertThat(scene.submit(action(ActionKind.CANCEL, 1, 1, "c2"))).isFalse();
        assertThatThrownBy(() -> scene.order("")).hasMessageContaining("client ID");
    }

    @Test
    void nothingGoesToAShardWithoutACursor() {
        north.positions[1] = -1;
        scene.start();
        scene.submit(action(ActionKind.NEW, 1, 2, "early"));
        scene.order("free");
        scene.run(200);
        assertThat(north.attemptedIds()).containsExactly("free");

        assertThat(scene.answers).containsExactly("1 early REJECTED");
        assertThat(scene.client.isReady()).isFalse();

        north.positions[1] = 40;
        scene.run(110);
        scene.submit(action(ActionKind.NEW, 1, 2, "later"));
        scene.run(1);

        assertThat(north.attemptedIds()).containsExactly("free", "later");
    }

    @Test
    void aRejectedCancelIsRetriedAfterItsDelayAndIsNoResubmission() {
        scene.start().submit(action(ActionKind.CANCEL, 1, 1, "a"));
        scene.run(1);
        north.reject(north.last().request(), 50, SiteCode.NONE);
        scene.run(49);
        assertThat(north.attempts).hasSize(1);

        scene.run(10);

        assertThat(north.attempts).hasSize(2).noneMatch(Attempt::resubmission);
        assertThat(scene.answers).isEmpty();
    }

    @Test
    void anIdThatMayHaveBeenUsedIsAlwaysMarked() {
        north.onAttempt = north::reject;
        scene.start(settings -> settings.withRetries(Retries.ALL))
                .client
                .resubmit(action(ActionKind.NEW, 1, 1, "a"), 1);
        scene.run(50);

        assertThat(north.attempts).hasSizeGreaterThan(1).allMatch(Attempt::resubmission);
    }

    @Test
    void aReplaceInDoubtIsNeverSentAgainBehindALaterOneOfItsOrder() {
        Action first = action(ActionKind.REPLACE, 1, 1, "first");
        Action second = action(ActionKind.REPLACE, 1, 1, "second");
        second.refId.set(first.refId);
        scene.start().submit(first);
        scene.submit(second);
        scene.run(1);
        List.copyOf(north.attempts).forEach(north::unknown);
        north.attempts.clear();
        scene.run(100);
        north.ack(north.last());
        scene.run(2000);

        assertThat(north.attemptedIds()).containsExactly("second");
        assertThat(scene.answers).hasSize(2).last().isEqualTo("1 first UNKNOWN");
    }

    @Test
    void byDefaultARejectGoesStraightToTheCaller() {
        north.onAttempt = north::reject;
        scene.start().order("new");
        scene.submit(action(ActionKind.REPLACE, 1, 1, "replace"));
        scene.client.resubmit(action(ActionKind.NEW, 1, 1, "again"), 3);
        scene.run(1);
        assertThat(scene.answers).containsExactly("1 new REJECTED", "2 replace REJECTED", "3 again REJECTED");

        scene.run(3000);

        assertThat(north.attempts).hasSize(3);
    }

    @Test
    void aCancelThatIsAlwaysRejectedComesBackWithinTwoSecondsAndMakesNoStorm() {
        north.onAttempt = north::reject;
        scene.start().submit(action(ActionKind.CANCEL, 1, 1, "c"));
        scene.run(1999);

        assertThat(scene.answers).containsExactly("1 c REJECTED");
        assertThat(north.attempts).hasSizeBetween(10, 20);
    }

    @Test
    void withoutAGatewayAnOrderIsRejectedAtOnceAndACancelWaits() {
        List.of(north, scene.south, scene.west).forEach(gateway -> gateway.onAttempt = gateway::ack);
        scene.start();
        Arrays.stream(Site.values()).forEach(scene::silence);
        scene.run(400);
        scene.order("order");
        scene.submit(action(ActionKind.CANCEL, 1, 1, "cancel"));
        assertThat(scene.answers).as("no callback inside submit").isEmpty();
        scene.run(1);
        assertThat(scene.answers).containsExactly("1 order REJECTED");

        scene.world.network().heal();
        scene.run(1400);

        assertThat(Stream.of(north, scene.south, scene.west).flatMap(gateway -> gateway.attemptedIds().stream()))
                .containsExactly("cancel");
    }

    @Test
    void aCancelWaitsForAGatewayNoLongerThanAMoveTakes() {
        scene.start();
        Arrays.stream(Site.values()).forEach(scene::silence);
        scene.run(400);
        scene.submit(action(ActionKind.CANCEL, 1, 1, "early"));
        scene.run(1000);
        assertThat(scene.answers).containsExactly("1 early REJECTED");

        scene.submit(action(ActionKind.CANCEL, 1, 1, "late"));
        scene.run(1);

        assertThat(scene.answers).endsWith("2 late REJECTED");
    }

    @Test
    void heartbeatsThatAreReadLateDoNotShortenDeadlines() {
        scene.start().run(2000);
        north.staleNs = 1_600_000_000;
        scene.run(200);
        scene.order("a");
        scene.run(1);

        assertThat(north.last().deadlineNs() - north.last().atNs()).isBetween(1_490_000_000L, 1_500_000_000L);
    }

    @Test
    void anOrderInDoubtEndsAsUnknownWithinTwoSecondsAndIsNotSentAfterThat() {
        scene.start().order("a");
        scene.run(1);
        Arrays.stream(Site.values()).forEach(scene::silence);
        scene.run(1998);
        assertThat(scene.answers).containsExactly("1 a UNKNOWN");

        scene.world.network().heal();
        scene.run(5000);

        assertThat(scene.client.gateway()).isNotNull();
        assertThat(Stream.of(north, scene.south, scene.west).flatMap(gateway -> gateway.attempts.stream()))
                .hasSize(1);
    }

    @Test
    void everyAttemptAtAnOrderHasItsFirstDeadlineInTheGatewaysClock() {
        north.onAttempt = north::unknown;
        scene.start().order("a");
        long submittedNs = north.nanoTime();
        scene.run(1999);

        assertThat(scene.answers).containsExactly("1 a UNKNOWN");
        assertThat(north.attempts)
                .hasSizeGreaterThan(5)
                .allSatisfy(attempt ->
                        assertThat(attempt.deadlineNs() - submittedNs).isBetween(1_490_000_000L, 1_510_000_000L));
    }

    @Test
    void aRetryPastItsFirstDeadlineLeavesOnlyAsALookup() {
        scene.start().run(2000);
        long firstNs = scene.loop.nanoTime() - 1_600_000_000;

        scene.client.retry(action(ActionKind.NEW, 1, 1, "rejected"), 1, false, firstNs);
        scene.client.retry(action(ActionKind.NEW, 1, 1, "doubted"), 2, true, firstNs);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 rejected REJECTED");
        assertThat(north.attemptedIds()).containsExactly("doubted");
        assertThat(north.last().resubmission()).isTrue();
        assertThat(north.last().deadlineNs()).isLessThan(north.last().atNs());
    }

    @Test
    void aLaterRejectSaysNothingOfAnAttemptInDoubt() {
        scene.start(settings -> settings.withPatienceNs(500_000_000));
        north.onAttempt = north::unknown;
        scene.order("a");
        scene.run(1);
        north.onAttempt = north::reject;
        scene.run(400);
        assertThat(scene.answers).isEmpty();
        assertThat(north.attempts.subList(1, north.attempts.size()))
                .hasSizeGreaterThan(2)
                .allMatch(Attempt::resubmission);

        scene.run(200);

        assertThat(scene.answers).containsExactly("1 a UNKNOWN");
    }

    @Test
    void anOrderThatOutlivesItsPatienceIsNeverSentLate() {
        scene.start(settings -> settings.withRetries(Retries.ALL).withPatienceNs(500_000_000));
        Arrays.stream(Site.values()).forEach(scene::silence);
        scene.run(400);
        scene.order("a");
        scene.run(510);
        assertThat(scene.answers).containsExactly("1 a REJECTED");

        scene.world.network().heal();
        scene.run(5000);

        assertThat(scene.client.gateway()).isNotNull();
        assertThat(List.of(north, scene.south, scene.west)).allMatch(gateway -> gateway.attempts.isEmpty());
    }

    @Test
    void aBrokenConnectionIsSettledOnceThoughTheAckComesTwice() {
        scene.start().submit(action(ActionKind.CANCEL, 1, 1, "a"));
        scene.run(1);
        north.drop();
        scene.run(20);
        Attempt again = scene.south.last();
        assertThat(again.resubmission()).isTrue();

        scene.south.ack(again, 0, true);
        scene.south.ack(again);
        scene.south.reject(again);
        scene.run(100);

        assertThat(scene.answers).containsExactly("1 a repeat");
        assertThat(scene.reports).containsExactly("a");
        assertThat(scene.south.attempts).hasSize(1);
    }

    @Test
    void withNoRetriesTheStreamAndTheBarrierSettleADoubt() {
        scene.south.passesBarriers = false;
        scene.start(settings -> settings.withRetries(Retries.NONE)).order("a");
        scene.order("b");
        scene.run(1);
        north.drop();
        scene.run(20);
        scene.south.ack(north.attempts.get(0));
        scene.south.passBarrier(0);
        scene.run(4000);

        assertThat(scene.answers).containsExactly("1 a acked", "2 b REJECTED");
        assertThat(scene.south.attempts).isEmpty();
    }

    @Test
    void theSameIdTwiceAtOnceGetsTheSameAck() {
        scene.start().order("a");
        scene.order("a");
        scene.run(1);
        assertThat(north.attempts).map(Attempt::resubmission).containsExactly(false, true);

        north.ack(north.attempts.get(0));
        north.ack(north.last(), 0, true);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 a acked", "2 a repeat");
    }

    @Test
    void theFirstOfThemIsNoRepeatThoughTheOthersRepeatComesSooner() {
        scene.start().order("a");
        scene.order("a");
        scene.run(1);

        north.ack(north.last(), 0, true);
        north.ack(north.attempts.get(0));
        scene.run(1);

        assertThat(scene.answers).containsExactly("2 a repeat", "1 a acked");
    }

    @Test
    void aRepeatGoesToTheOneThatItNames() {
        scene.start().order("a");
        scene.order("a");
        scene.run(1);
        north.ack(north.attempts.get(0), 0, true);
        north.invalid(north.last().request(), "no such price");
        scene.run(5);

        assertThat(north.attempts).hasSize(2);
        assertThat(scene.answers)
                .hasSize(2)
                .startsWith("1 a repeat")
                .last()
                .asString()
                .startsWith("2 a INVALID");
    }

    @Test
    void closingTellsWhatWasSentFromWhatWasNot() {
        north.positions[1] = -1;
        scene.start().order("sent");
        scene.submit(action(ActionKind.CANCEL, 1, 2, "unsent"));
        scene.order("bad");
        scene.run(1);
        north.invalid(north.last().request(), "not yours");
        scene.run(1);

        scene.client.close();
        scene.run(1000);

        assertThat(scene.answers).containsExactly("3 bad INVALID", "1 sent UNKNOWN", "2 unsent REJECTED");
        assertThat(scene.order("late")).isFalse();
    }

    @Test
    void theObserverSeesWhatTheListenerIsSpared() {
        var seen = new ArrayList<String>();
        scene.start(settings -> settings.withRetries(Retries.ALL), new AttemptObserver() {
            @Override
            public void onAttempt(long tag, Action action, int attempt, boolean resubmission) {
                seen.add("attempt " + attempt + (resubmission ? " marked" : ""));
            }

            @Override
            public void onReject(long tag, Action action, int attempt, RejectCause cause) {
                seen.add(cause.name());
            }

            @Override
            public void onUnknown(long tag, Action action, int attempt) {
                seen.add("unknown");
            }

            @Override
            public void onAnyAck(Ack ack) {
                seen.add("ack");
            }
        });
        var script = new ArrayDeque<Consumer<Attempt>>(List.of(north::reject, north::unknown, north::ack));
        north.onAttempt = attempt -> script.remove().accept(attempt);

        scene.order("a");
        scene.run(100);

        assertThat(seen).containsExactly("attempt 1", "NO_PRIMARY", "attempt 2", "unknown", "attempt 3 marked", "ack");
        assertThat(scene.answers).containsExactly("1 a acked");
    }

    @Test
    void everySubmissionEndsOnceAndInItsTurnWhateverTheGatewaysAnswer() {
        var kinds = new ArrayList<ActionKind>();
        var lastTriedNs = new HashMap<Integer, Long>();
        var firstTakenNs = new TreeMap<Integer, Long>();
        var acked = new HashSet<Integer>();
        var dropsBeforeUnknown = new HashMap<Integer, Integer>();
        var drops = new AtomicInteger();
        RandomGenerator random = scene.world.random();
        for (ScriptedGateway gateway : List.of(north, scene.south, scene.west)) {
            gateway.onLogon = () -> Arrays.setAll(
                    gateway.positions,
                    shard -> Math.max(
                            north.positions[shard],
                            Math.max(scene.south.positions[shard], scene.west.positions[shard])));
            gateway.onAttempt = attempt -> {
                int call = Integer.parseInt(attempt.clientId());
                int dice = random.nextInt(1000);
                lastTriedNs.put(call, attempt.atNs());
                if (dice >= 100 && attempt.kind() != KindCode.CANCEL) {
                    firstTakenNs.putIfAbsent(call, attempt.atNs());
                }
                if (dice == 0) {
                    drops.incrementAndGet();
                    gateway.drop();
                } else if (dice < 100) {
                    gateway.reject(attempt);
                } else if (dice < 150) {
                    dropsBeforeUnknown.put(call, drops.get());
                    gateway.unknown(attempt);
                } else {
                    acked.add(call);
                    gateway.ack(attempt);
                }
            };
        }
        var dropsAtEnd = new ArrayList<Integer>();
        scene.onAnswer = () -> dropsAtEnd.add(drops.get());
        scene.start(settings -> settings.withRetries(Retries.ALL).withPatienceNs(ClientSettings.FOREVER));
        for (int i = 0; i < 20_000; i++) {
            ActionKind kind = ActionKind.values()[random.nextInt(4)];
            kinds.add(kind);
            scene.submit(action(kind, 1 + random.nextInt(20), 1 + i % 2, Integer.toString(i)));
            scene.world.runFor(200_000);
        }
        scene.run(20_000);

        assertThat(scene.answers.stream()
                        .map(answer -> answer.split(" ", -1)[0])
                        .distinct())
                .hasSize(20_000);
        for (int shard : List.of(0, 1)) {
            assertThat(scene.reports.stream().map(Integer::valueOf))
                    .filteredOn(call -> call % 2 == shard && kinds.get(call) != ActionKind.CANCEL)
                    .isSorted();
        }
        assertThat(scene.answers)
                .hasSize(20_000)
                .filteredOn(answer -> !answer.endsWith("acked"))
                .hasSizeLessThan(4000);
        for (int i = 0; i < scene.answers.size(); i++) {
            String answer = scene.answers.get(i);
            int call = Integer.parseInt(answer.split(" ", -1)[1]);
            Integer doubtedAt = dropsBeforeUnknown.get(call);
            // Only a new connection's barrier ends a doubt.
            String failure = doubtedAt == null
                    ? "REJECTED"
                    : doubtedAt.equals(dropsAtEnd.get(i)) ? "UNKNOWN" : "(UNKNOWN|REJECTED)";
            assertThat(answer).matches(".* " + (acked.contains(call) ? "acked" : failure));
            if (!acked.contains(call)) {
                long refusalHeardNs = Objects.requireNonNull(lastTriedNs.get(call)) + ROUND_TRIP_NS;
                assertThat(kinds.get(call)).isNotEqualTo(ActionKind.CANCEL);
                assertThat(firstTakenNs.tailMap(call, false).entrySet().stream()
                                .anyMatch(
                                        later -> later.getKey() % 2 == call % 2 && later.getValue() <= refusalHeardNs))
                        .as("%s was passed by a later call that had left before its refusal came", answer)
                        .isTrue();
            }
        }
    }
}
