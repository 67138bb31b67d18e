package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.OutcomeCode;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test plants one violation in a clean run, and expects it under exactly the right promises. */
class PlantedViolationTest {
    private static final CheckSettings ANY_FLOW =
            CheckSettings.SIMULATION.withWholeHistory(false).withMarketUse(MarketUse.ANY);

    private final ScriptedVenue venue = new ScriptedVenue();
    private final ScriptedClient alice = venue.logon(1);
    private final ScriptedClient bob = venue.logon(2);

    @Test
    void theRunThatTheOthersTamperWithIsClean() {
        venue.subscribe(true);
        trade();
        venue.send(bob, order(2, "b1", Side.BUY, 100, 15));
        assertBroken("no violation");
        assertThat(venue.check(true).count(Verdict.VERIFIED)).isEqualTo(3);
    }

    @Test
    void anAckWhoseNumberALaterEpochGaveToAnotherOrder() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        venue.epoch = 2;
        venue.send(bob, order(2, "b1", Side.SELL, 101, 10));
        last(AckDecoder.TEMPLATE_ID).ack().sequence(1).orderId(1);
        assertBroken("a1 at instrument 1 sequence 1", Promise.DURABLE, Promise.ORDERED);
    }

    @Test
    void anAckThatTheFeedPassedWithoutShowing() {
        venue.subscribe(true);
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        venue.heartbeats();
        venue.frames.remove(last(FeedUpdateDecoder.TEMPLATE_ID));
        assertBroken("is not in the surviving history", Promise.DURABLE);
    }

    @Test
    void anAckThatALaterSnapshotLacks() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        venue.sequences.clear();
        venue.subscribe(true);
        assertBroken("only sequence 0", Promise.DURABLE);
    }

    @Test
    void aGapInTheFeed() {
        venue.subscribe(true);
        trade();
        venue.frames.remove(venue.frames(FeedUpdateDecoder.TEMPLATE_ID).get(1));
        assertBroken("the updates after sequence 1 had not arrived", Promise.ORDERED);
    }

    @Test
    void aGapInTheFeedAcrossAResume() {
        ScriptedClient subscriber = venue.subscribe(false);
        venue.send(alice, order(1, "a0", Side.SELL, 200, 10));
        subscriber.disconnect();
        trade();
        subscriber.connect(true, false);
        venue.frames.remove(venue.frames(FeedUpdateDecoder.TEMPLATE_ID).get(1));
        assertBroken("the updates after sequence 1 had not arrived", Promise.ORDERED);
    }

    @Test
    void aGapThatOnlyAFeedHeartbeatShows() {
        ScriptedClient subscriber = venue.subscribe(true);
        subscriber.latestSequence(1, 1);
        assertBroken("is at sequence 1, but its last update was 0", Promise.ORDERED);
    }

    @Test
    void aGapInASessionsReports() {
        trade();
        venue.frames.remove(venue.frames(FillReportDecoder.TEMPLATE_ID).get(1));
        assertBroken("the reports after 2 have not arrived", Promise.ORDERED);
    }

    @Test
    void aReplacesFillThatTheOrdersSessionNeverGot() {
        tradeByBobsReplaceOfAlicesOrder();
        venue.retractLastReport(alice, last(FillReportDecoder.TEMPLATE_ID));
        venue.heartbeats();
        assertBroken("made an order of session 1 trade, which never got fill 0", Promise.ORDERED);
    }

    @Test
    void aReplacesFillThatTheReplacerNeverGot() {
        tradeByBobsReplaceOfAlicesOrder();
        venue.retractLastReport(bob, venue.frames(FillReportDecoder.TEMPLATE_ID).get(0));
        venue.heartbeats();
        assertBroken("was not followed by the taker's report of fill 0", Promise.ORDERED);
    }

    @Test
    void aReplacesFillThatAThirdSessionGot() {
        ScriptedClient carol = venue.logon(3);
        carol.fill(tradeByBobsReplaceOfAlicesOrder(), 0, false, 1);
        assertBroken("it doesn't belong to session 2", Promise.RIGHT);
    }

    @Test
    void reorderedUpdates() {
        venue.subscribe(false);
        trade();
        swapFirstTwo(FeedUpdateDecoder.TEMPLATE_ID);
        assertBroken("had already reached sequence 2", Promise.ORDERED);
    }

    @Test
    void reorderedReportsWhoseNumbersHideIt() {
        trade();
        swapFirstTwo(AckDecoder.TEMPLATE_ID);
        venue.frames(AckDecoder.TEMPLATE_ID).get(0).ack().reportNumber(1);
        venue.frames(AckDecoder.TEMPLATE_ID).get(1).ack().reportNumber(2);
        assertBroken("the stream had already passed it", Promise.ORDERED);
    }

    @Test
    void aReusedSequenceNumber() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        venue.send(bob, order(2, "b1", Side.SELL, 101, 10));
        last(AckDecoder.TEMPLATE_ID).ack().sequence(1).orderId(1);
        assertBroken("has the same sequence number as", Promise.ORDERED);
    }

    @Test
    void subscribersThatSawDifferentEvents() {
        venue.subscribe(false);
        venue.subscribe(false);
        venue.sequence(9, order(1, "a1", Side.SELL, 100, 10));
        last(FeedUpdateDecoder.TEMPLATE_ID).update().eventsCount(1).next().price(101);
        assertBroken("differs from the feed update", Promise.ORDERED);
    }

    @Test
    void aMakerFillThatWasNeverSentOrNumbered() {
        trade();
        venue.frames.remove(last(FillReportDecoder.TEMPLATE_ID));
        venue.frames(HeartbeatDecoder.TEMPLATE_ID)
                .forEach(frame -> frame.heartbeat()
                        .shardsCount(ScriptedVenue.SHARDS)
                        .next()
                        .reportNumber(0));
        assertBroken("never got the maker's report of fill 1", Promise.ORDERED);
    }

    @Test
    void aDuplicateOrder() {
        Action order = order(1, "a1", Side.SELL, 100, 10);
        venue.send(alice, order);
        bob.attempt(order);
        venue.sequence(bob.session, order);
        assertBroken("is a second action with the ID of", Promise.IDEMPOTENT);
    }

    @Test
    void aRepeatWithAChangedOutcome() {
        trade();
        venue.send(bob, order(1, "a1", Side.SELL, 100, 10));
        last(AckDecoder.TEMPLATE_ID).ack().outcome(OutcomeCode.TRADED);
        assertBroken("differs from the ack", Promise.IDEMPOTENT);
    }

    @Test
    void aRepeatWithAChangedFill() {
        trade();
        venue.send(bob, order(2, "b1", Side.BUY, 100, 15));
        last(FillReportDecoder.TEMPLATE_ID).fill().quantity(4);
        assertBroken("repeated taker report of fill 1", Promise.IDEMPOTENT);
    }

    @Test
    void aRepeatWithoutAllItsFills() {
        trade();
        venue.send(bob, order(2, "b1", Side.BUY, 100, 15));
        venue.frames.remove(last(FillReportDecoder.TEMPLATE_ID));
        venue.nowMicros += 3_000_000;
        venue.heartbeats();
        assertBroken("came with 1 of its 2 fills", Promise.IDEMPOTENT);
    }

    @Test
    void aTradeFromAnEpochThatHadEnded() {
        venue.epoch = 2;
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        venue.epoch = 1;
        venue.send(bob, order(2, "b1", Side.BUY, 100, 10));
        assertBroken("position 2 from epoch 1, but epoch 2 had taken over by position 1", Promise.FENCED);
    }

    @Test
    void aFillThatTheSurvivingHistoryLacks() {
        trade();
        last(FillReportDecoder.TEMPLATE_ID).fill().fillIndex(2);
        assertBroken("where that action made 2 fills", Promise.ORDERED, Promise.FENCED);
    }

    @Test
    void aFillFromAnEarlierEpochThanItsAction() {
        venue.epoch = 2;
        trade();
        last(FillReportDecoder.TEMPLATE_ID).fill().epoch(1);
        assertBroken("reported position 3 from epoch 1", Promise.ORDERED, Promise.FENCED);
    }

    @Test
    void aSilentDrop() {
        alice.attempt(order(1, "a1", Side.SELL, 100, 10));
        venue.nowMicros += 1_990_000;
        venue.heartbeats();
        assertBroken("1 in doubt");
        venue.nowMicros += 20_000;
        venue.heartbeats();
        assertBroken("had no answer for 2010 ms, when the record ended", Promise.ANSWERED);
    }

    @Test
    void aLateAnswer() {
        alice.attempt(order(1, "a1", Side.SELL, 100, 10));
        venue.nowMicros += 2_010_000;
        alice.reject();
        assertBroken("had no answer for 2010 ms, when it was refused", Promise.ANSWERED);
    }

    @Test
    void aQueueInsideTheClient() {
        Action order = order(1, "a1", Side.SELL, 100, 10);
        venue.submitted(order);
        venue.nowMicros += 2_010_000;
        alice.attempt(order);
        alice.reject();
        assertBroken("had no answer for 2010 ms after submitting", Promise.ANSWERED);
        venue.answered(order, false);
        venue.nowMicros += 1_000_000;
        venue.heartbeats();
        assertBroken("had no answer for 2010 ms after submitting", Promise.ANSWERED);
    }

    @Test
    void anOrderInDoubtThatEntersTheMarketLate() {
        enterBehindAnOrderSubmittedAfter(2_100_000);
        assertBroken("entered the market over 2 s after its submission", Promise.ANSWERED);
    }

    @Test
    void anOrderThatIsSentLateToAQuietShard() {
        Action order = order(1, "a1", Side.SELL, 100, 10);
        venue.submitted(order);
        venue.nowMicros += 1_900_000;
        venue.answered(order, true);
        venue.nowMicros += 200_000;
        venue.send(alice, order);
        assertBroken("entered the market over 2 s after its submission", Promise.ANSWERED);
    }

    @Test
    void anEarlierAttemptOfTheSameIdDoesNotHideALateOrder() {
        Action order = order(1, "a1", Side.SELL, 100, 10);
        alice.attempt(order);
        alice.reject();
        venue.submitted(order);
        venue.nowMicros += 1_900_000;
        venue.answered(order, true);
        venue.nowMicros += 200_000;
        venue.send(alice, order);
        assertBroken("entered the market over 2 s after its submission", Promise.ANSWERED);
    }

    @Test
    void aSubmissionThatIsNotedJustAfterItsAttemptWasSentInTime() {
        Action order = order(1, "a1", Side.SELL, 100, 10);
        alice.attempt(order);
        venue.submitted(order);
        venue.nowMicros += 1_900_000;
        alice.unknown();
        venue.answered(order, true);
        venue.nowMicros += 200_000;
        venue.send(alice, order);
        assertBroken("no violation");
    }

    @Test
    void anAckThatIsOnlySeenLateProvesNothing() {
        enterBehindAnOrderSubmittedAfter(1_400_000);
        assertBroken("no violation");
    }

    private void enterBehindAnOrderSubmittedAfter(long micros) {
        Action first = order(1, "a1", Side.SELL, 100, 10);
        Action second = order(1, "a2", Side.SELL, 100, 10);
        venue.submitted(first);
        alice.attempt(first);
        alice.unknown();
        venue.answered(first, true);
        venue.nowMicros += micros;
        venue.submitted(second);
        venue.send(alice, second);
        venue.answered(second, false);
        venue.nowMicros += 1_000_000;
        venue.send(alice, first);
    }

    @Test
    void aMalformedAttemptMustBeAnsweredToo() {
        alice.attempt(order(1, "a1", Side.SELL, -5, 10));
        venue.nowMicros += 2_010_000;
        venue.heartbeats();
        assertBroken("(malformed) had no answer", Promise.ANSWERED);
    }

    @Test
    void aFalseRejectEvenIfAResubmissionFollows() {
        Action order = order(1, "a1", Side.SELL, 100, 10);
        alice.attempt(order);
        alice.reject();
        venue.sequence(alice.session, order);
        assertBroken("although it was rejected", Promise.ANSWERED);
        venue.nowMicros++;
        venue.send(alice, order);
        assertBroken("although it was rejected", Promise.ANSWERED);
    }

    @Test
    void aFalseRejectAmongLateAnswers() {
        for (String id : new String[] {"a1", "a2"}) {
            alice.attempt(order(1, id, Side.SELL, 100, 10));
            venue.nowMicros += 2_010_000;
            alice.reject();
        }
        Action order = order(1, "a3", Side.SELL, 100, 10);
        alice.attempt(order);
        alice.reject();
        venue.sequence(alice.session, order);

        assertThat(venue.check(false).toString())
                .containsPattern("BROKEN \\(2 found\\).*had no answer")
                .containsPattern("another way \\(1 found\\).*although it was rejected");
    }

    @Test
    void aFalseRejectThatOnlyTheFeedOfAWholeHistoryShows() {
        venue.subscribe(true);
        Action order = order(1, "a1", Side.SELL, 100, 10);
        alice.attempt(order);
        alice.reject();
        alice.disconnect();
        venue.sequence(alice.session, order);
        assertBroken("1 seen only in the feed");
        assertThat(venue.check(true).violations())
                .extracting(Violation::promise)
                .containsExactly(Promise.ANSWERED);
    }

    @Test
    void aMatchAgainstAnOrderThatItsPriceDoesNotReach() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        bob.attempt(order(2, "b1", Side.BUY, 99, 10));
        venue.sequence(bob.session, order(2, "b1", Side.BUY, 100, 10));
        assertBroken("the rules give [RESTED, order 2, open 10", Promise.RIGHT);
    }

    @Test
    void aMatchOutOfTimePriorityAmongOtherClientsOrders() {
        venue.sequence(9, order(7, "x1", Side.SELL, 100, 10));
        venue.sequence(9, order(8, "x2", Side.SELL, 100, 10));
        venue.subscribe(true);
        venue.sequence(9, order(9, "x3", Side.BUY, 100, 10));
        last(FeedUpdateDecoder.TEMPLATE_ID).update().eventsCount(1).next().orderId(2);
        assertBroken("passes over order 1", Promise.RIGHT);
    }

    @Test
    void aFilledOrderThatReappears() {
        venue.subscribe(true);
        trade();
        venue.sequence(9, order(7, "x1", Side.SELL, 100, 10));
        last(FeedUpdateDecoder.TEMPLATE_ID).update().eventsCount(1).next().orderId(1);
        assertBrokenOnlyOnPlainFlow("is neither a new order nor the one just removed", Promise.RIGHT);
    }

    @Test
    void twoStepsAtOnePosition() {
        venue.subscribe(true);
        venue.sequence(9, order(7, "x1", Side.SELL, 100, 10));
        venue.sequence(9, order(7, "x2", Side.SELL, 100, 10));
        last(FeedUpdateDecoder.TEMPLATE_ID).update().position(1);
        assertBrokenOnlyOnPlainFlow("has no later position", Promise.ORDERED);
    }

    @Test
    void aRefusalByARiskLimitThatNobodySet() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        last(AckDecoder.TEMPLATE_ID).ack().outcome(OutcomeCode.REFUSED_RISK).openQuantity(0);
        assertBrokenOnlyOnPlainFlow("the rules give [RESTED", Promise.RIGHT);
    }

    @Test
    void anOrderThatTradesTwiceInOneMatchAsAnIcebergWould() {
        venue.subscribe(true);
        venue.sequence(9, order(7, "x1", Side.SELL, 100, 10));
        venue.sequence(9, order(7, "x2", Side.SELL, 100, 10));
        venue.send(bob, order(2, "b1", Side.BUY, 100, 15));
        last(FeedUpdateDecoder.TEMPLATE_ID)
                .update()
                .eventsCount(2)
                .next()
                .next()
                .orderId(1);
        assertThat(venue.check(false).count(Verdict.CONTRADICTED)).isOne();
        assertThat(venue.check(ANY_FLOW).count(Verdict.BOOK_UNKNOWN)).isOne();
    }

    @Test
    void aFillAtTheWrongPrice() {
        trade();
        last(FillReportDecoder.TEMPLATE_ID).fill().price(101);
        assertBroken("the trade was TRADE order 2 SELL 5 at 100", Promise.RIGHT);
    }

    @Test
    void anOrderThatRestedAlthoughACancelHadReservedItsId() {
        Action cancel = order(1, "c1", Side.BUY, 0, 0);
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.setText("a1");
        venue.send(alice, cancel);
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        last(AckDecoder.TEMPLATE_ID).ack().outcome(OutcomeCode.RESTED).openQuantity(10);
        assertBroken("the rules give [CANCELLED_ON_ARRIVAL", Promise.RIGHT);
    }

    @Test
    void aSnapshotThatDisagreesWithTheHistory() {
        trade();
        venue.subscribe(true);
        var part = venue.frames(SnapshotPartDecoder.TEMPLATE_ID).get(0).snapshot();
        part.sequencesCount(0);
        part.ordersCount(1).next().quantity(10);
        assertBroken("order 2 (SELL 10 at 100) in place of order 2 (SELL 5 at 100)", Promise.RIGHT);
    }

    @Test
    void aReportThatCannotBeDecoded() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        last(AckDecoder.TEMPLATE_ID).ack().outcome(OutcomeCode.NULL_VAL);
        assertBroken("malformed frame", Promise.RIGHT);
    }

    /** Alice rests two orders, and Bob takes one and a half. */
    private void trade() {
        venue.send(alice, order(1, "a1", Side.SELL, 100, 10));
        venue.send(alice, order(1, "a2", Side.SELL, 100, 10));
        venue.send(bob, order(2, "b1", Side.BUY, 100, 15));
        venue.heartbeats();
    }

    private ScriptedVenue.Entry tradeByBobsReplaceOfAlicesOrder() {
        venue.subscribe(true);
        venue.sequence(9, order(7, "x1", Side.SELL, 100, 10));
        venue.send(alice, order(1, "a1", Side.BUY, 90, 10));
        Action replace = order(1, "r1", Side.BUY, 100, 10);
        replace.kind = ActionKind.REPLACE;
        replace.refId.setText("a1");
        bob.attempt(replace);
        return venue.sequence(bob.session, replace);
    }

    private static Action order(int account, String id, Side side, long price, long quantity) {
        var action = new Action();
        action.account = account;
        action.instrument = 1;
        action.clientId.setText(id);
        action.side = side;
        action.price = price;
        action.quantity = quantity;
        return action;
    }

    private Frame last(int template) {
        List<Frame> frames = venue.frames(template);
        return frames.get(frames.size() - 1);
    }

    private void swapFirstTwo(int template) {
        Frame first = venue.frames(template).get(0);
        venue.frames.remove(first);
        venue.frames.add(venue.frames.indexOf(venue.frames(template).get(0)) + 1, first);
    }

    private void assertBrokenOnlyOnPlainFlow(String wording, Promise promise) {
        assertBroken(wording, promise);
        assertThat(venue.check(ANY_FLOW.withMarketUse(MarketUse.AS_RECORDED)).violations())
                .isNotEmpty();
        assertThat(venue.check(ANY_FLOW.allowing(Set.of(Allowance.RISK_LIMITS))).violations())
                .isEmpty();
    }

    private void assertBroken(String wording, Promise... promises) {
        CheckResult result = venue.check(false);
        assertThat(result.violations())
                .extracting(Violation::promise)
                .as(result.toString())
                .containsExactly(promises);
        assertThat(result.toString()).contains(wording);
    }
}
