package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CancelCauseCode;
import halyard.clientprotocol.sbe.TradingStateCode;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An honest mass cancel passes, and each way of getting one wrong is found. */
class ControlsTest {
    private final ScriptedVenue venue = new ScriptedVenue();
    private final ScriptedClient trader = venue.logon(1);
    private final ScriptedClient other = venue.logon(2);

    ControlsTest() {
        venue.subscribe(true);
        venue.send(trader, order(7, "a"));
        venue.send(other, order(7, "b"));
        venue.send(other, order(8, "c"));
    }

    @Test
    void anHonestMassCancelIsFullyVerified() {
        long start = start();
        cancel(1, 7, "a");
        venue.send(trader, order(7, "later"));
        cancel(2, 7, "b");
        long end = venue.control();
        trader.massCancelled(start, end, 2);
        trader.askToCancelAccount(7, "all");
        trader.massCancelled(start, end, 2);

        CheckResult result = check();
        assertThat(result.violations()).isEmpty();
        assertThat(result.count(Verdict.VERIFIED)).isEqualTo(6);
    }

    @Test
    void anOrderThatIsLeftOpen() {
        long start = start();
        cancel(1, 7, "a");
        trader.massCancelled(start, venue.control(), 1);

        assertViolates(Promise.RIGHT, "left account 7's b open");
    }

    @Test
    void anOrderOfAnotherAccountThatIsTaken() {
        long start = start();
        cancel(1, 7, "a");
        cancel(2, 7, "b");
        cancel(2, 8, "c");
        trader.massCancelled(start, venue.control(), 3);

        assertViolates(Promise.RIGHT, "nothing asked");
    }

    @Test
    void aLaterOrderThatIsTaken() {
        long start = start();
        venue.send(trader, order(7, "later"));
        cancel(1, 7, "a");
        cancel(2, 7, "b");
        cancel(1, 7, "later");
        trader.massCancelled(start, venue.control(), 3);

        assertViolates(Promise.RIGHT, "nothing asked");
    }

    @Test
    void aRejectedMassCancelThatTookEffect() {
        start();
        trader.reject();
        cancel(1, 7, "a");

        assertViolates(Promise.RIGHT, "nothing asked");
    }

    @Test
    void aCancelThatIsReportedToAnotherSession() {
        long start = start();
        cancel(1, 7, "a");
        cancel(1, 7, "b");
        trader.massCancelled(start, venue.control(), 2);

        assertViolates(Promise.RIGHT, "whose order it is not");
    }

    @Test
    void aResubmissionWithAnotherOutcome() {
        long start = start();
        cancel(1, 7, "a");
        cancel(2, 7, "b");
        trader.massCancelled(start, venue.control(), 2);
        trader.massCancelled(start(), venue.control(), 0);

        assertViolates(Promise.IDEMPOTENT, "was answered with");
    }

    @Test
    void aMassCancelWithoutAnAnswer() {
        start();
        venue.nowMicros += 3_000_000;

        assertViolates(Promise.ANSWERED, "had no answer");
    }

    @Test
    void aRefusalByAnOperatorsRuleIsTakenOnTrust() {
        venue.set(new Setting.Trading(1, TradingState.HALTED));
        venue.send(trader, order(7, "refused"));

        CheckResult result = check();
        assertThat(result.violations()).isEmpty();
        assertThat(result.count(Verdict.PARTLY_VERIFIED)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "FOK"})
    void soIsABandThatStopsAMarketOrder(TimeInForce timeInForce) {
        for (long price : new long[] {200, 150}) {
            Action bid = order(7, "at" + price);
            bid.price = price;
            venue.send(trader, bid);
        }
        venue.set(new Setting.Limits(1, 100, 190, 210));
        Action market = order(8, "market");
        market.side = Side.SELL;
        market.timeInForce = timeInForce;
        market.price = Action.MARKET_PRICE;
        market.quantity = 20;
        venue.send(trader, market);

        CheckResult result = check();
        assertThat(result.violations()).isEmpty();
        assertThat(result.count(Verdict.PARTLY_VERIFIED)).isEqualTo(1);
    }

    @Test
    void theEndOfADayMayTakeOnlyDayOrders() {
        Action forTheDay = order(7, "day");
        forTheDay.timeInForce = TimeInForce.DAY;
        venue.send(trader, forTheDay);
        venue.cancelCause = CancelCauseCode.END_OF_DAY;
        cancel(1, 7, "day");
        assertThat(check().violations()).isEmpty();

        cancel(1, 7, "a");

        assertViolates(Promise.RIGHT, "not sent as a Day order");
    }

    @Test
    void noDeskCancelsAnOrderOfPlainFlow() {
        venue.cancelCause = CancelCauseCode.OPERATOR;
        cancel(1, 7, "a");

        assertViolates(Promise.RIGHT, "nothing asked to be cancelled");
    }

    @Test
    void subscribersMustAgreeOnAChangeOfStatus() {
        ScriptedClient first = venue.subscribe(true);
        ScriptedClient second = venue.subscribe(true);
        long position = venue.control();
        first.state(1, position, TradingStateCode.HALTED);
        second.state(1, position, TradingStateCode.CANCEL_ONLY);

        assertViolates(Promise.ORDERED, "and another got");
    }

    @Test
    void aChangeOfStatusMustComeBeforeLaterUpdates() {
        ScriptedClient subscriber = venue.subscribe(true);
        subscriber.state(1, venue.control(), TradingStateCode.HALTED);
        long reopened = venue.control();
        venue.send(trader, order(7, "later"));
        assertThat(check().violations()).isEmpty();

        subscriber.state(1, reopened, TradingStateCode.OPEN);

        assertViolates(Promise.ORDERED, "out of order");
    }

    private long start() {
        trader.askToCancelAccount(7, "all");
        return venue.control();
    }

    private void cancel(int session, int account, String id) {
        Action cancel = order(account, id);
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.set(cancel.clientId);
        cancel.clientId.clear();
        venue.sequence(session, cancel);
    }

    private CheckResult check() {
        venue.heartbeats();
        return venue.check(true);
    }

    private void assertViolates(Promise promise, String detail) {
        assertThat(check().violations()).singleElement().satisfies(violation -> {
            assertThat(violation.promise()).isEqualTo(promise);
            assertThat(violation.detail()).contains(detail);
        });
    }

    private static Action order(int account, String id) {
        var order = new Action();
        order.account = account;
        order.instrument = 1;
        order.clientId.setText(id);
        order.price = 100;
        order.quantity = 10;
        return order;
    }
}
