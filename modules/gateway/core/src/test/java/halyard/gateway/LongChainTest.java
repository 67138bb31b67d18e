package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.names.RequestNote;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeatureLevel;
import halyard.orders.SessionKey;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** West's text port has just shed 200 replaces of the order r0, each of which named the one before. */
class LongChainTest {

    private final TestVenue venue = new TestVenue(WEST, GatewaySettings.DEFAULT, 1);
    private final GatewayCore core = venue.startCore();
    private final TextClient client = new TextClient(core);
    private final List<Action> orders = new ArrayList<>();

    @BeforeEach
    void shedTheReplaces() {
        sequence(order("r0"));
        sequence(order("other"));
        IntStream.rangeClosed(1, 200).forEach(i -> shed("r" + i, "r" + (i - 1)));
    }

    @Test
    void theOrderIsFoundInOneRoundTrip() {
        client.send(cancel("r200"));
        venue.run(100);

        assertThat(client.answers).containsExactly("cancel acked");
        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void soItIsIfTheyWereShedWhileNothingCouldBeChecked() {
        venue.shard.in(WEST).isAlone = true;
        venue.run(100);
        venue.shard.in(WEST).isAlone = false;

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
    }

    @Test
    void aPipelineOfReplacesTakesOneRoundTrip() {
        client.send(replace("p0", "r0"));
        IntStream.range(1, 100).forEach(i -> client.send(replace("p" + i, "p" + (i - 1))));
        client.send(cancel("p99"));
        venue.run(100);

        assertThat(client.answers).hasSize(101).allMatch(answer -> answer.endsWith("acked"));
        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void anIdOnTheWayThatHasSinceBeenUsedForAnOrderKeepsItsMeaning() {
        venue.run(100);
        sequence(order("r150"));

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
    }

    @Test
    void anIdThatIsUsedAgainAtAnotherPortKeepsItsMeaningHere() {
        venue.run(100);
        sequence(replace("r199", "other"));

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
    }

    @Test
    void ifThatUseMayHaveComeFirstNeitherOrderIsTouched() {
        // It comes after the naming, and before any check.
        venue.shard.in(WEST).isAlone = true;
        venue.run(5);
        sequence(order("r150"));
        venue.shard.in(WEST).isAlone = false;

        assertThat(endedByCancelOf("r200")).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void norIfItCameWithinTheErrorOfTheNamesDate() {
        sequence(order("r150"));

        assertThat(endedByCancelOf("r200")).isEmpty();
    }

    @Test
    @KnownBug("reuse-wins-the-lookup")
    void aUseJustAfterTheNamingKeepsNoCancelFromItsOrder() {
        venue.shard.in(WEST).isAlone = true;
        venue.run(5);
        sequence(order("r150"));
        venue.shard.in(WEST).isAlone = false;

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
    }

    @Test
    void norIfManyIdsWereUsedSo() {
        IntStream.range(100, 150).forEach(i -> sequenceUnheard(order("r" + i)));

        assertThat(endedByCancelOf("r200")).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void norIfTheIdThatAHeldCancelNamesIsUsedElsewhereMeanwhile() {
        loseThePrimary();
        client.send(cancel("r200"));
        venue.run(100);
        sequence(replace("r200", "other"));
        venue.shard.lead(NORTH);

        assertThat(endedOrders()).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void replacesThatWereSentAgainElsewhereLeadToTheSameOrder() {
        IntStream.range(1, 200).forEach(i -> sequenceUnheard(replace("r" + i, "r0")));

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
    }

    @Test
    void anIdThatALaterRequestUsesAgainKeepsItsMeaning() {
        client.send(cancel("r200"));
        IntStream.range(0, 3).forEach(resent -> shed("r200", "other"));

        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void aCancelMayUseAnIdOfTheChainThatItNames() {
        Action cancel = cancel("r200");
        cancel.clientId.setText("r199");
        client.send(cancel);

        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void anIdWithTwoRequestsUnderWayNamesTheOneThatIsSequenced() {
        Action first = replace("twice", "r0");
        RequestNote waiting = client.read(first);
        client.send(replace("twice", "other"));
        client.send(cancel("twice"));
        venue.run(200);
        client.send(first, waiting);

        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void ifNeitherIsSequencedItNamesTheLaterInTheEnd() {
        RequestNote waiting = client.read(replace("twice", "r0"));
        shed("twice", "other");
        client.send(cancel("twice"));
        venue.run(200);
        waiting.onUnsent(core);

        assertThat(endedOrders()).containsExactly("other");
    }

    @Test
    void anIdThatIsUsedTwiceMoreKeepsItsMeaningToo() {
        client.send(cancel("r200"));
        shed("r200", "other");
        shed("r200", "third");

        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void soDoesOneThatIsSequencedForAnotherOrderMeanwhile() {
        client.send(cancel("r200"));
        client.send(replace("r200", "other"));

        assertThat(endedOrders()).containsExactly("r0");
        assertThat(client.answers).containsExactly("cancel acked", "r200 acked");
    }

    @Test
    void andOneThatTheNextCancelTakes() {
        client.send(cancel("r200"));
        client.send(TestVenue.cancel("r200", order("other")));

        assertThat(endedOrders()).containsExactly("r0", "other");
    }

    @Test
    void andOneFurtherBackThatWasUsedAgainBeforeTheCancelCame() {
        client.send(replace("r199", "other"));
        venue.run(100);

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
        assertThat(client.answers).containsExactly("r199 acked", "cancel acked");
    }

    @Test
    void aRowOfIdsThatWereAllUsedAgainStillLeadsToItsOrder() {
        IntStream.range(1, 200).forEach(i -> shed("r" + i, "other"));

        assertThat(endedByCancelOf("r200")).containsExactly("r0");
    }

    @Test
    void aFailedOrdersIdThatIsUsedAgainLeadsToNoOrder() {
        client.shed(order("failed"));
        shed("head", "failed");
        client.send(replace("failed", "other"));

        assertThat(endedByCancelOf("head")).isEmpty();
        assertThat(client.answers).containsExactlyInAnyOrder("failed acked", "cancel invalid");
    }

    @Test
    void norDoesOneThatFailedAtAnotherPort() {
        shed("head", "failed");
        venue.run(5);
        sequence(replace("failed", "other"));

        assertThat(endedByCancelOf("head")).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void norDoesOneThatAnotherPortTookWhileItsOrderWasOnItsWay() {
        RequestNote waiting = client.read(order("late"));
        shed("head", "late");
        venue.run(5);
        sequence(replace("late", "other"));
        client.send(order("late"), waiting);
        venue.run(100);

        assertThat(endedByCancelOf("head")).isEmpty();
        assertThat(client.answers).containsExactly("late acked", "cancel invalid");
    }

    @Test
    void aRequestThatCameAfterAReuseMeansThatThoughItReachedNoOrder() {
        sequence(replace("r200", "unused"));
        shed("head", "r200");

        assertThat(endedByCancelOf("head")).isEmpty();
        assertThat(client.answers).containsExactly("cancel acked");
    }

    @Test
    void anIdThatWasOnItsWayHereAndElsewhereNamesItsOrder() {
        sequence(replace("unheard", "other"));
        RequestNote twin = client.read(replace("twice", "unheard"));
        RequestNote cancel = client.read(cancel("twice"));
        venue.run(5);
        sequence(replace("twice", "other"));
        client.send(replace("twice", "unheard"), twin);
        venue.run(100);
        client.send(cancel("twice"), cancel);

        assertThat(endedOrders()).containsExactly("other");
    }

    @Test
    void aChainThatWasCheckedBeforeItsHeadWasAckedKeepsItsOrder() {
        RequestNote slow = client.read(replace("b", "other"));
        shed("c", "b");
        shed("d", "c");
        venue.run(100);
        client.send(replace("b", "other"), slow);
        sequence(order("c"));

        assertThat(endedByCancelOf("d")).containsExactly("other");
    }

    @Test
    void anIdThatIsTakenElsewhereWhileACancelOfItIsOnItsWayIsNotFollowed() {
        RequestNote doomed = client.read(replace("b", "other"));
        client.send(cancel("b"));
        venue.run(5);
        doomed.onUnsent(core);
        sequence(order("b"));

        assertThat(endedOrders()).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void norIsOneWhoseRequestGetsThatOrdersAckAsARepeat() {
        RequestNote replace = client.read(replace("b", "other"));
        RequestNote cancel = client.read(cancel("b"));
        sequence(order("b"));
        client.send(replace("b", "other"), replace);
        venue.run(100);
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).isEmpty();
        assertThat(client.answers).containsExactly("b acked", "cancel invalid");
    }

    @Test
    void norIsOneThatANewOrderTookAtThisPortWhileItsReplaceWaited() {
        RequestNote waiting = client.read(replace("b", "other"));
        shed("head", "b");
        venue.run(5);
        orders.add(order("b"));
        client.send(order("b"), null);
        venue.run(100);
        client.send(replace("b", "other"), waiting);
        venue.run(100);

        assertThat(endedByCancelOf("head")).doesNotContain("b");
        assertThat(client.answers).anyMatch(answer -> answer.startsWith("cancel"));
    }

    @Test
    void aPrimaryWhoseClockIsBehindFollowsNoReuseOfAnIdThatFailedElsewhere() {
        shed("head", "failed");
        venue.run(100);
        Action reuse = replace("failed", "other");
        reuse.session = SessionKey.of(1, 2);
        venue.shard.timeMicros = core.wallMicros() - 3_000_000;
        venue.shard.sequence(reuse);

        assertThat(endedByCancelOf("head")).isEmpty();
    }

    @Test
    void aGatewayWhoseClockIsAheadFollowsNoLaterReuse() {
        venue.shard.replicas.forEach(replica -> replica.loop.jumpWallClock(-3_000_000));
        venue.run(200);
        client.read(order("b"));
        RequestNote cancel = client.read(cancel("b"));
        venue.run(5);
        sequence(replace("b", "other"));
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void norOneWhoseClockIsAheadByLessThanARoundTrip() {
        venue.shard.replicas.forEach(replica -> replica.loop.jumpWallClock(replica.site == NORTH ? -20_000 : 0));
        venue.run(200);
        client.read(order("b"));
        RequestNote cancel = client.read(cancel("b"));
        venue.run(5);
        sequenceUnheard(replace("b", "other"));
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).isEmpty();
    }

    @Test
    void norDoesAPrimaryWhoseClockIsSetBackWhileTheCancelWaits() {
        RequestNote cancel = client.read(cancel("r200"));
        venue.shard.in(NORTH).loop.jumpWallClock(-3_000_000);
        venue.run(100);
        sequence(replace("r200", "other"));
        client.send(cancel("r200"), cancel);

        assertThat(endedOrders()).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void evenIfNoStatusHasToldOfThatYet() {
        RequestNote cancel = client.read(cancel("r200"));
        venue.run(5);
        venue.shard.in(NORTH).loop.jumpWallClock(-3_000_000);
        sequenceUnheard(replace("r200", "other"));
        client.send(cancel("r200"), cancel);

        assertThat(endedOrders()).isEmpty();
    }

    @Test
    void aChainThatGivesOneIdTwiceFollowsNoLaterReuse() {
        client.read(order("b"));
        client.read(replace("b", "b"));
        RequestNote cancel = client.read(cancel("b"));
        venue.run(5);
        sequence(replace("b", "other"));
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).isEmpty();
    }

    @Test
    void norDoesOneWhoseOrderAndReplaceBothLoseTheirIds() {
        client.read(order("a"));
        client.read(replace("b", "a"));
        RequestNote cancel = client.read(cancel("b"));
        venue.run(5);
        sequence(replace("a", "other"));
        sequence(replace("b", "other"));
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).isEmpty();
    }

    @Test
    void aCancelThatTakesAnUnheardIdWaitsForTheReplaceThatNamedIt() {
        RequestNote waiting = client.read(replace("waiting", "unheard"));
        Action taking = cancel("other");
        taking.clientId.set(order("unheard").clientId);
        client.send(taking);
        venue.run(50);
        assertThat(client.answers).isEmpty();

        client.send(replace("waiting", "unheard"), waiting);

        assertThat(endedOrders()).containsExactly("other");
        assertThat(client.answers).containsExactly("waiting acked", "unheard acked");
    }

    @Test
    void aReplaceDeepInAPipelineFollowsNoLaterReuse() {
        sequence(replace("p0", "r0"));
        IntStream.rangeClosed(1, 12).forEach(i -> client.read(replace("p" + i, "p" + (i - 1))));
        RequestNote deep = client.read(replace("deep", "p12"));
        venue.run(5);
        sequence(replace("p12", "other"));
        client.send(replace("deep", "p12"), deep);
        venue.run(400);

        assertThat(client.answers).containsExactly("deep OVERLOAD");
    }

    @Test
    void aPipelineThatBeginsWithAnotherPortsReplaceTakesOneRoundTrip() {
        sequence(replace("p0", "r0"));
        IntStream.rangeClosed(1, 100).forEach(i -> client.send(replace("p" + i, "p" + (i - 1))));
        venue.run(100);

        assertThat(client.answers).hasSize(100).allMatch(answer -> answer.endsWith("acked"));
    }

    @Test
    void aPipelineMayBeginWithAFailedIdThatHasJustBeenResentElsewhere() {
        venue.shard.in(WEST).holdingEvents = true;
        shed("resent", "failed-elsewhere");
        sequenceUnheard(replace("resent", "other"));
        venue.run(5);
        client.send(replace("b", "resent"));
        client.send(cancel("b"));
        venue.shard.in(WEST).holdingEvents = false;

        assertThat(endedOrders()).containsExactly("other");
    }

    @Test
    void anOrderThatTookTheIdOfAReplaceOnItsWayIsNotTakenForThatOnesResend() {
        sequence(replace("unheard", "other"));
        sequenceUnheard(order("b"));
        client.send(replace("b", "unheard"));
        client.send(cancel("b"));

        assertThat(endedOrders()).isEmpty();
    }

    @Test
    void aPrimaryWhoseClockIsAheadStillFindsTheOrder() {
        Action elsewhere = replace("elsewhere", "other");
        elsewhere.session = SessionKey.of(1, 2);
        venue.shard.timeMicros = core.wallMicros() + 3_000_000;
        venue.shard.sequence(elsewhere);
        venue.run(100);
        shed("head", "elsewhere");

        assertThat(endedByCancelOf("head")).containsExactly("other");
    }

    @Test
    void anIdThatWasInUseAllAlongNamesItsOrderWhateverElseHadIt() {
        sequence(order("live"));
        shed("live", "r0");
        venue.run(2500);
        client.send(cancel("live"));
        client.send(order("live"));

        assertThat(endedOrders()).containsExactly("live");
    }

    @Test
    void soDoesOneWhoseUseTheGatewayHasYetToHearOf() {
        assertThat(endedByCancelOfAnIdThatWasTaken(40)).containsExactly("live");
    }

    @Test
    void butWithinATripOfThatUseNobodyCanTellWhichCameFirst() {
        assertThat(endedByCancelOfAnIdThatWasTaken(5)).isEmpty();
        assertThat(client.answers).contains("cancel invalid");
    }

    @Test
    @KnownBug("id-of-two-orders-at-once")
    void soDoesOneThatWasUsedWithinATrip() {
        assertThat(endedByCancelOfAnIdThatWasTaken(5)).containsExactly("live");
    }

    private List<String> endedByCancelOfAnIdThatWasTaken(int agoMs) {
        venue.shard.in(WEST).holdingEvents = true;
        sequenceUnheard(order("live"));
        venue.run(agoMs);
        shed("live", "r0");
        client.send(cancel("live"));
        client.send(order("live"));
        venue.shard.in(WEST).holdingEvents = false;

        return endedOrders();
    }

    @Test
    void aChainIsSoundThoughACopyWasReadBeforeTheRequestThatItNames() {
        RequestNote cancel = cancelOfAReplaceWhoseCopyCameEarly();
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).containsExactly("other");
    }

    @Test
    void soItIsIfThatCopyWasInDoubtAndIsSequencedLate() {
        RequestNote cancel = cancelOfAReplaceWhoseCopyCameEarly();
        sequenceUnheard(replace("b", "a"));
        client.send(cancel("b"), cancel);

        assertThat(endedOrders()).as(client.answers::toString).containsExactly("other");
    }

    @Test
    void soItIsIfItsLastLinksWereResentAtAPortThatKnewNoOthers() {
        assertThat(endedByCancelAfterResendsFrom(193)).containsExactly("r0");
    }

    @Test
    @KnownBug("long-resend-hides-its-link")
    void soItIsIfManyWere() {
        assertThat(endedByCancelAfterResendsFrom(192)).containsExactly("r0");
    }

    @Test
    void aReplicaOfTheLastReleaseIsNotToldWhatAListLeavesOut() {
        venue.shard.replicas.forEach(replica -> replica.featureLevel = FeatureLevel.OLDEST_PEER);

        assertThat(endedByCancelAfterResendsFrom(200)).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void aLateUseThatNamesAnIdOfNoLinkIsNoCopy() {
        RequestNote cancel = client.read(cancel("r200"));
        venue.run(300);
        sequenceUnheard(replace("r200", "failed-elsewhere"));
        client.send(cancel("r200"), cancel);

        assertThat(endedOrders()).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    void aRefusedCopyDoesNotLeadToAnOrderThatHasSinceTakenItsLinksId() {
        shed("a", "other");
        shed("b", "a");
        venue.run(300);
        sequence(replace("b", "a"));
        sequence(order("a"));
        venue.run(300);

        assertThat(endedByCancelOf("b")).isEmpty();
        assertThat(client.answers).containsExactly("cancel invalid");
    }

    @Test
    @KnownBug("refused-copy-cancels-reused-id")
    void norIfThatLinkIsFarBack() {
        venue.run(300);
        IntStream.rangeClosed(181, 200).forEach(i -> sequence(replace("r" + i, "r180")));
        sequence(order("r180"));
        venue.run(300);

        assertThat(endedByCancelOf("r200")).doesNotContain("r180");
    }

    @Test
    @KnownBug("refused-copy-cancels-reused-id")
    void norThroughALaterReplaceThatWasRefusedToo() {
        shed("a", "other");
        shed("b", "a");
        venue.run(300);
        sequence(replace("b", "a"));
        client.send(replace("d", "b"));
        venue.run(300);
        sequence(order("a"));

        assertThat(endedByCancelOf("d")).doesNotContain("a");
    }

    @Test
    void aLookupThatEndsAtALinkOfTheChainHasFoundNoOtherOrder() {
        assertThat(endedByCancelAfterLookupsFound(replace("a", "other"), replace("c", "b")))
                .containsExactly("other");
    }

    @Test
    void norHasOneThatIsFurtherBackThanTheOrdersOwn() {
        assertThat(endedByCancelAfterLookupsFound(replace("b", "a"), replace("c", "other")))
                .containsExactly("other");
    }

    private List<String> endedByCancelAfterLookupsFound(Action... copies) {
        venue.run(300);
        List<RequestNote> chain = Stream.of(
                        replace("a", "other"), replace("b", "a"), replace("c", "b"), replace("d", "c"))
                .map(client::read)
                .toList();
        venue.run(100);
        Stream.of(copies).forEach(this::sequence);
        chain.forEach(note -> note.onUnsent(core));
        venue.run(300);
        return endedByCancelOf("d");
    }

    private List<String> endedByCancelAfterResendsFrom(int first) {
        RequestNote cancel = client.read(cancel("r200"));
        venue.run(300);
        IntStream.rangeClosed(first, 200).forEach(i -> sequenceUnheard(replace("r" + i, "r" + (first - 1))));
        client.send(cancel("r200"), cancel);
        return endedOrders();
    }

    private RequestNote cancelOfAReplaceWhoseCopyCameEarly() {
        shed("b", "a");
        shed("a", "other");
        shed("b", "a");
        RequestNote cancel = client.read(cancel("b"));
        venue.run(300);
        return cancel;
    }

    @Test
    void aCancelThatTakesAnIdByWayOfALiveOneDoesNotPassThoseThatNamedIt() {
        RequestNote first = client.read(replace("b", "r0"));
        RequestNote second = client.read(replace("c", "b"));
        shed("other", "c");
        client.send(TestVenue.cancel("b", order("other")));
        venue.run(300);
        client.send(replace("b", "r0"), first);
        client.send(replace("c", "b"), second);

        assertThat(endedOrders()).isEmpty();
        assertThat(endedByCancelOf("c")).containsExactly("r0");
    }

    @Test
    void soDoesOneWhoseFirstUseIsStillUnderWay() {
        client.send(replace("twice", "r0"));
        shed("twice", "other");
        client.send(cancel("twice"));
        client.send(replace("twice", "r0"));

        assertThat(endedOrders()).containsExactly("r0");
    }

    @Test
    void aReplaceThatIsResentBehindItsShedOrderHoldsNoCancelUp() {
        for (int sending = 0; sending < 2; sending++) {
            client.shed(order("shed"));
            shed("head", "shed");
        }
        sequenceUnheard(order("shed"));
        client.send(cancel("head"));
        venue.run(100);

        assertThat(client.answers).containsExactly("cancel acked");
        assertThat(endedOrders()).containsExactly("shed");
    }

    @Test
    void aRingOfIdsThatWereAllUsedAgainLeadsToNoOrder() {
        shed("a", "c");
        shed("b", "a");
        shed("c", "b");
        shed("a", "c");
        shed("head", "a");
        List.of("a", "b", "c").forEach(id -> shed(id, "r0"));

        assertThat(endedByCancelOf("head")).isEmpty();
        assertThat(client.answers).containsExactly("cancel acked");
    }

    @Test
    void aReplaceThatWasCheckedBeforeItsOrderCameIsRejected() {
        for (String order : List.of("late", "lost")) {
            RequestNote note = client.read(replace("of-" + order, order));
            note.expectNoOrder();
            if (order.equals("late")) {
                sequence(order(order));
            }
            client.send(replace("of-" + order, order), note);
            venue.run(400);
        }

        assertThat(client.answers).containsExactly("of-late OVERLOAD", "of-lost acked");
    }

    @Test
    void aCancelThatLacksAPrimaryDoesNotBlameTheLoad() {
        loseThePrimary();
        client.send(cancel("r200"));
        venue.run(1600);

        assertThat(client.answers).containsExactly("cancel NO_PRIMARY");
    }

    @Test
    void oneWhoseChainCanNotBeCheckedDoesNotBlameThePrimary() {
        venue.shard.in(WEST).isAlone = true;
        client.send(cancel("r200"));
        venue.run(1600);

        assertThat(client.answers).containsExactly("cancel OVERLOAD");
    }

    private void loseThePrimary() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
    }

    private List<String> endedByCancelOf(String named) {
        client.send(cancel(named));
        return endedOrders();
    }

    private List<String> endedOrders() {
        venue.run(400);
        return orders.stream()
                .filter(order -> !venue.shard.books.isOpen(order.account, order.instrument, order.clientId))
                .map(order -> order.clientId.toString())
                .toList();
    }

    private void shed(String id, String named) {
        client.shed(replace(id, named));
    }

    private void sequence(Action action) {
        sequenceUnheard(action);
        venue.run(100);
    }

    /** As if it had come through another port. */
    private void sequenceUnheard(Action action) {
        action.session = SessionKey.of(1, 2);
        venue.shard.timeMicros = venue.shard.in(NORTH).loop.wallMicros() - venue.shard.position;
        venue.shard.sequence(action);
        if (!action.hasRef()) {
            orders.add(action);
        }
    }

    private static Action order(String id) {
        return sell(id, 1, 100);
    }

    private static Action replace(String id, String named) {
        return amend(ActionKind.REPLACE, id, order(named), 1, 100);
    }

    private static Action cancel(String named) {
        return TestVenue.cancel("cancel", order(named));
    }
}
