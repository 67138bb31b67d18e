package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Retries;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import halyard.simulator.SimulatedClient.VenueCancel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Mass cancels, cancel-on-disconnect, rate limits and an operator's settings, at the moments that are hardest for them. */
final class ControlsTest extends Scenario {
    private static final int ACCOUNT = 1;
    private static final int INSTRUMENT = 2;
    private static final int GUARDED_SESSION = 50;
    private static final long GRACE_MS = 1000;
    private static final MassCancel ALL = MassCancel.ofAccount(ACCOUNT, INSTRUMENT, ClientId.of("all"));

    private int bids;

    @Test
    void aNewPrimaryFinishesAMassCancelAndSparesTheOrdersBehindIt() {
        rest(600);
        List<MassCancelResult> answers = massCancel(south, ALL);
        Action later = bid();
        clientAt(south).submit(later, false);
        runUntil(
                "the first cancels", SECOND, () -> !clientAt(south).venueCancels.isEmpty());
        assertThat(venue.ackOf(later)).isNotNull();
        int epoch = north.replica().epoch();

        venue.losePower(Site.NORTH);
        runUntil("the answer", 10 * SECOND, () -> !answers.isEmpty());

        assertThat(answers.get(0).cancelled()).isEqualTo(600);
        assertThat(answers.get(0).shards().get(0).epoch()).isGreaterThan(epoch);
        assertThat(ack(south, cancelOf(later)).outcome()).isEqualTo(Outcome.CANCELLED);
        assertThat(clientAt(south).venueCancels)
                .hasSize(600)
                .map(VenueCancel::order)
                .doesNotHaveDuplicates();
    }

    @Test
    void aNewPrimaryFinishesTheEndOfADayAndSparesOtherOrdersAndLaterOnes() {
        List<Action> spared = new ArrayList<>(List.of(bid(TimeInForce.GTC), bid(TimeInForce.POST)));
        spared.forEach(order -> ack(south, order));
        rest(300, TimeInForce.DAY);
        rest(300, TimeInForce.DAY_POST);
        Setting.DayEnd end = Setting.DayEnd.NONE.next();
        Operator.changeRules(venue, north, List.of(end), objection -> {});
        runUntil(
                "the first cancels", SECOND, () -> !clientAt(south).venueCancels.isEmpty());
        venue.losePower(Site.NORTH);
        spared.add(bid(TimeInForce.DAY));
        clientAt(south).submit(spared.get(2), false);
        world.runFor(50 * MS);
        assertThat(clientAt(south).venueCancels).hasSizeLessThan(600);

        runUntil("every cancel", 10 * SECOND, () -> clientAt(south).venueCancels.size() >= 600);
        runUntil("the later order's ack", 5 * SECOND, () -> venue.ackOf(spared.get(2)) != null);
        change(end); // As the command sends it again, when it loses the primary.
        world.runFor(SECOND);

        assertThat(clientAt(south).venueCancels)
                .hasSize(600)
                .allMatch(cancel -> cancel.cause() == CancelCause.END_OF_DAY)
                .map(VenueCancel::order)
                .doesNotHaveDuplicates();
        assertThat(spared).allMatch(order -> ack(south, cancelOf(order)).outcome() == Outcome.CANCELLED);
    }

    @Test
    void aDayOrderAndTheCountOfDaysOutlastARestartOfEveryReplica() {
        change(Setting.DayEnd.NONE.next());
        Action order = bid(TimeInForce.DAY);
        ack(south, order);
        rest(400);
        venue.replicas.forEach(Scenario::restart);
        venue.awaitAllServing();

        change(Setting.DayEnd.NONE.next());
        assertThat(clientAt(south).venueCancels).isEmpty();
        change(Setting.DayEnd.NONE.next().next());
        runUntil("its cancel", 5 * SECOND, () -> !clientAt(south).venueCancels.isEmpty());

        assertThat(clientAt(south).venueCancels).map(VenueCancel::order).containsExactly(order.clientId.toString());
    }

    @Test
    void aResubmittedMassCancelTakesNothingMoreEvenAfterEveryReplicaHasRestarted() {
        rest(3);
        List<MassCancelResult> first = massCancel(south, ALL);
        runUntil("the answer", SECOND, () -> !first.isEmpty());
        rest(400);
        venue.replicas.forEach(Scenario::restart);
        venue.awaitAllServing();

        List<MassCancelResult> again = massCancel(west, ALL);
        runUntil("the answer", 5 * SECOND, () -> !again.isEmpty());

        assertThat(again).containsExactly(new MassCancelResult(first.get(0).shards(), true));
        assertThat(clientAt(south).venueCancels).hasSize(3);
    }

    @Test
    void aRepeatIsMarkedAlsoAtAGatewayWhoseStreamHasYetToShowTheFirst() {
        rest(3);
        trade(west, 1);
        List<MassCancelResult> first = massCancel(north, ALL);
        runUntil("the answer", SECOND, () -> !first.isEmpty());

        List<MassCancelResult> again = massCancel(west, ALL);
        runUntil("the answer", SECOND, () -> !again.isEmpty());
        List<MassCancelResult> fresh = massCancel(west, MassCancel.ofAccount(ACCOUNT, INSTRUMENT, ClientId.of("new")));
        runUntil("the answer", SECOND, () -> !fresh.isEmpty());

        assertThat(first.get(0).repeat()).isFalse();
        assertThat(again).containsExactly(new MassCancelResult(first.get(0).shards(), true));
        assertThat(fresh.get(0).repeat()).isFalse();
    }

    @Test
    void tradingAndASmallMassCancelGoOnDuringALongOne() {
        rest(3000);
        Action other = bid();
        other.account = 2;
        ack(north, other);
        List<MassCancelResult> big = massCancel(south, ALL);
        world.runFor(10 * MS);

        List<MassCancelResult> small = massCancel(north, MassCancel.ofAccount(2, INSTRUMENT, ClientId.of("all")));
        trade(north, 1);
        runUntil("the small one", SECOND, () -> !small.isEmpty());

        assertThat(big).isEmpty();
        assertThat(small.get(0).cancelled()).isEqualTo(1);
        runUntil("the big one", 10 * SECOND, () -> !big.isEmpty());
        assertThat(timesLogged("leads epoch")).isEqualTo(1);
    }

    @Test
    void ordersOutliveTheirSiteIfTheSessionComesBackElsewhere() {
        SimulatedClient guarded = guardedClientWithAnOrder();

        venue.losePower(Site.NORTH);
        world.runFor(5 * SECOND);

        assertThat(guarded.core().gateway()).isNotNull();
        assertThat(guarded.venueCancels).isEmpty();
        assertThat(timesLogged("cancels on disconnect")).isZero();
    }

    @Test
    void ordersGoWithASessionThatDiesWithItsSiteAndPrimary() {
        SimulatedClient guarded = guardedClientWithAnOrder();

        venue.losePower(Site.NORTH);
        guarded.leave();

        assertCancelledBetween(GRACE_MS * MS, (GRACE_MS + 700) * MS);
    }

    @Test
    void ordersGoOneGracePeriodAfterTheConnectionCloses() {
        guardedClientWithAnOrder().leave();

        assertCancelledBetween(GRACE_MS * MS, (GRACE_MS + 250) * MS);
    }

    @Test
    void aConnectionThatStaysOpenAndSilentCountsAsGone() {
        SimulatedClient guarded = guardedClientWithAnOrder();

        guarded.vanish();

        assertCancelledBetween(GRACE_MS * MS, (GRACE_MS + 1500 + 250) * MS);
        guarded.leave();
    }

    @Test
    void anOutageOfTheWholeVenueIsNoDisconnect() {
        SimulatedClient guarded = guardedClientWithAnOrder();

        venue.replicas.forEach(SimulatedReplica::losePower);
        world.runFor(5 * SECOND);
        healAndSettle();
        world.runFor(3 * SECOND);

        assertThat(guarded.venueCancels).isEmpty();
    }

    @Test
    void anOrderSentWithoutTheOptionTurnsItOff() {
        guardedClientWithAnOrder().leave();

        SimulatedClient plain = venue.newClient(Site.SOUTH, GUARDED_SESSION, Cursors.NONE);
        ack(plain, bid());
        plain.leave();
        world.runFor(3 * SECOND);

        assertThat(timesLogged("cancels on disconnect")).isZero();
    }

    @Test
    void aRateLimitRejectsNewOrdersButNoCancelAndNoResubmission() {
        change(new Setting.Rate(1, 10));
        SimulatedClient client = venue.newClient(Site.NORTH, Retries.NONE);
        world.runFor(200 * MS);

        List<Action> sent = Stream.generate(this::bid).limit(30).toList();
        List<Long> tags =
                sent.stream().map(order -> client.submit(order, false)).toList();
        world.runFor(20 * MS);

        assertThat(tags.subList(0, 10)).allMatch(tag -> client.answerTo(tag) != null);
        assertThat(tags.subList(10, 30))
                .allMatch(tag -> Objects.requireNonNull(client.failureOf(tag)).cause() == RejectCause.RATE_LIMIT);
        assertThat(ack(client, sent.get(0)).repeat()).isTrue();
        assertThat(ack(client, cancelOf(sent.get(0))).outcome()).isEqualTo(Outcome.CANCELLED);
        assertThat(ack(north, bid()).outcome()).as("another session's").isEqualTo(Outcome.RESTED);
        world.runFor(100 * MS);
        assertThat(ack(client, sent.get(10)).outcome()).isEqualTo(Outcome.RESTED);
        change(new Setting.Rate(1, 0));
    }

    @Test
    void aHaltSurvivesATakeoverAndItsRefusalsStayTheFirstOutcome() {
        Action resting = bid();
        ack(south, resting);
        change(new Setting.Trading(INSTRUMENT, TradingState.HALTED));
        venue.losePower(Site.NORTH);
        Action refused = bid();

        assertThat(ack(south, refused).outcome()).isEqualTo(Outcome.REFUSED_HALTED);
        assertThat(ack(south, cancelOf(resting)).outcome()).isEqualTo(Outcome.REFUSED_HALTED);

        change(new Setting.Trading(INSTRUMENT, TradingState.OPEN));
        assertThat(ack(west, refused).outcome()).isEqualTo(Outcome.REFUSED_HALTED);
        assertThat(ack(south, cancelOf(resting)).outcome()).isEqualTo(Outcome.CANCELLED);
    }

    @Test
    void aGatewayThatWasDownLearnsOfAListing() {
        venue.gateway(Site.WEST).loop().kill();
        change(new Setting.Listing(9, "NEW", "0.5", "10"));
        venue.gateway(Site.WEST).startIfDown();

        SimulatedClient client = venue.newClient(Site.WEST, Retries.ALL);
        Action order = bid();
        order.instrument = 9;

        assertThat(ack(client, order).sequence()).isEqualTo(1);
        assertThat(Objects.requireNonNull(client.core().gateway()).site()).isEqualTo(Site.WEST);
        assertThat(venue.clients).allMatch(each -> each.knowsSymbol("NEW"));
    }

    private SimulatedClient guardedClientWithAnOrder() {
        SimulatedClient guarded = venue.newClient(Site.NORTH, GUARDED_SESSION, Cursors.NONE);
        guarded.core().cancelOnDisconnect(GRACE_MS);
        ack(guarded, bid());
        world.runFor(3 * SECOND);
        assertThat(guarded.venueCancels).isEmpty();
        return guarded;
    }

    private void assertCancelledBetween(long soonestNs, long latestNs) {
        long fromNs = world.nowNs();
        runUntil("the disconnect", latestNs, () -> timesLogged("cancels on disconnect") == 1);
        assertThat(world.nowNs() - fromNs).isGreaterThanOrEqualTo(soonestNs);

        SimulatedClient back = venue.newClient(Site.SOUTH, GUARDED_SESSION, venue.firstCursors());
        runUntil("its report", SECOND, () -> !back.venueCancels.isEmpty());
        assertThat(back.venueCancels).map(VenueCancel::cause).containsExactly(CancelCause.DISCONNECT);
    }

    private List<MassCancelResult> massCancel(SimulatedReplica from, MassCancel cancel) {
        var answers = new ArrayList<MassCancelResult>();
        clientAt(from).massCancel(cancel, answers::add);
        return answers;
    }

    private void change(Setting setting) {
        var answers = new ArrayList<String>();
        Operator.changeRules(venue, venue.primaryOf(0).orElseThrow(), List.of(setting), answers::add);
        runUntil("the operator's answer", 2 * SECOND, () -> !answers.isEmpty());
        assertThat(answers).containsExactly("");
        world.runFor(100 * MS);
    }

    private void rest(int count) {
        rest(count, TimeInForce.GTC);
    }

    private Action bid(TimeInForce timeInForce) {
        Action bid = bid();
        bid.timeInForce = timeInForce;
        return bid;
    }

    private void rest(int count, TimeInForce timeInForce) {
        for (int i = 0; i < count; i++) {
            clientAt(south).submit(bid(timeInForce), false);
            world.runFor(MS / 4);
        }
        venue.settle();
    }

    private Action bid() {
        var bid = new Action();
        bid.account = ACCOUNT;
        bid.instrument = INSTRUMENT;
        bid.clientId.setText("bid-" + ++bids);
        bid.price = 1L + bids % 50;
        bid.quantity = 10;
        return bid;
    }

    private Action cancelOf(Action order) {
        Action cancel = bid();
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.set(order.clientId);
        return cancel;
    }
}
