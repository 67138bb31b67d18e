package halyard.simulator;

import static halyard.orders.MarketControl.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.CallKind;
import halyard.orders.FirmRequest;
import halyard.orders.MarketControl;
import halyard.orders.Reopening;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A trip in instrument 1 takes the account's quote in instrument 2, on the other shard, exactly once. */
final class TripsTest extends MarketScenario {
    private final List<ReportLog> sessions = new ArrayList<>();

    @Override
    int shardCount() {
        return 2;
    }

    @BeforeEach
    void quoteUnderProtection() {
        command(new MarketControl.Protect(1, 1, MINUTE_MICROS, 1, UNLIMITED, 0));
        session().send(quote("here", 1, 90), quote("there", 2, 90));
    }

    @Test
    void aShardObeysItHoweverLongItWasAway() {
        List<SimulatedReplica> away = List.of(venue.replica(Site.NORTH, 1), venue.replica(Site.SOUTH, 1));
        ReportLog taker = session();
        away.forEach(replica -> replica.loop().pause());
        trip(taker);
        run(8000);
        away.forEach(replica -> replica.loop().resume());
        run(3000);

        assertThat(hasQuoteThere()).isFalse();
    }

    @Test
    void oneThatNoGatewaySawOutlastsARestartOfEveryNode() {
        command(new MarketControl.StartCall(1, CallKind.OPENING, MINUTE_MICROS, TradingState.OPEN, false));
        session().send(sell(2, "hit", 2, 90));
        sessions.forEach(session -> session.core.close());
        venue.gateways.forEach(gateway -> gateway.loop().kill());
        command(new MarketControl.Uncross(1));
        venue.replicas.forEach(SimulatedReplica::kill);
        venue.replicas.forEach(SimulatedReplica::startIfDown);
        run(3000);
        venue.gateways.forEach(SimulatedGateway::startIfDown);
        run(2000);

        assertThat(hasQuoteThere()).isFalse();
    }

    @Test
    void aGatewayThatHearsOfItLateSparesNewQuotes() {
        ReportLog maker = session();
        network.isolate(WEST);
        trip(maker);
        maker.send(quote("new", 2, 90));
        changeLimits(maker, FirmRequest.REMEMBERED);
        network.heal();
        run(5000);

        assertThat(hasQuoteThere()).isTrue();
    }

    @Test
    void itTakesAQuoteThatWasOnItsWay() {
        ReportLog taker = session();
        var maker = new ReportLog(venue, Site.WEST, 9, Cursors.NONE);
        run(500);
        maker.core.resubmit(quote("late", 2, 91), 1);
        run(30);

        trip(taker);

        assertThat(hasQuoteThere()).isFalse();
    }

    @Test
    void itTakesOneThatWasOnItsWayToAnotherBookOfItsOwnShard() {
        ReportLog taker = session();
        var maker = new ReportLog(venue, Site.WEST, 9, Cursors.NONE);
        run(500);
        maker.core.resubmit(quote("late", 3, 91), 1);
        run(30);
        trip(taker);

        assertThat(hasQuoteIn(3)).isFalse();

        maker.core.resubmit(quote("fresh", 2, 91), 2);
        maker.wake();
        run(200);
        assertThat(hasQuoteThere()).isTrue();
    }

    @Test
    void itSparesAQuoteThatFollowsAnUnfreezeWhileTheShardHasYetToObey() {
        ReportLog maker = session();
        run(200);
        SimulatedReplica late = venue.replica(Site.NORTH, 1);
        late.loop().pause();
        var answers = new ArrayList<Boolean>();
        for (int round = 1; round <= 2; round++) { // The second trip is offered only once the first is obeyed.
            maker.core.resubmit(sell(2, "hit-" + round, 2, 90), 1);
            maker.wake();
            run(8);
            maker.changeRisk("thaw-" + round, RiskChange.unfreeze(1, 1), answers);
            maker.wake();
            run(8);
            assertThat(answers).hasSize(round);
            maker.core.resubmit(quote("fresh", round, 90), 1);
        }
        maker.wake();
        run(5);
        late.loop().resume();
        run(500);

        assertThat(hasQuoteThere()).isTrue();
    }

    @Test
    void aShardObeysItAgainIfARecoveryBringsTheQuoteBack() {
        run(200);
        network.isolate(WEST);
        trip(session());
        recoverFromWest(1);

        assertThat(hasQuoteThere()).isFalse();
    }

    @Test
    void oneThatARecoveryLostHidesNoLaterOne() {
        run(200);
        network.isolate(WEST);
        trip(session());
        recoverFromWest(0);
        assertThat(session().send(quote("new", 2, 90)).get(0)).startsWith("RESTED");
        trip(session());

        assertThat(hasQuoteThere()).isFalse();
    }

    @Test
    void itIsNotCountedAmongTheFirmsChanges() {
        requireALateCopyToBeARepeatAfter(FirmRequest.REMEMBERED - 1);
    }

    @Test
    void aChangeIsKnownHoweverManyFollowIt() {
        requireALateCopyToBeARepeatAfter(FirmRequest.REMEMBERED);
    }

    @Test
    void anOldChangeIsKnownAfterARestartButAnotherWithItsIdIsNew() {
        ReportLog maker = session();
        var wereNew = new ArrayList<Boolean>();
        maker.changeRisk("old", RiskChange.limit(5, 2, 9, 9), wereNew);
        run(200);
        changeLimits(maker, FirmRequest.REMEMBERED);
        venue.replicas.forEach(SimulatedReplica::kill);
        venue.replicas.forEach(SimulatedReplica::startIfDown);
        run(5000);

        maker.changeRisk("old", RiskChange.limit(5, 2, 9, 9), wereNew);
        run(200);
        maker.changeRisk("old", RiskChange.limit(5, 2, 8, 8), wereNew);
        run(200);
        assertThat(wereNew).containsExactly(true, false, true);
    }

    private void requireALateCopyToBeARepeatAfter(int changes) {
        ReportLog maker = session();
        var wereNew = new ArrayList<Boolean>();
        maker.changeRisk("old", RiskChange.unblock(3), wereNew);
        run(200);
        changeLimits(maker, changes - 1);
        maker.changeRisk("new", RiskChange.block(3), wereNew);
        trip(maker);
        maker.changeRisk("old", RiskChange.unblock(3), wereNew);
        run(200);

        assertThat(wereNew).containsExactly(true, true, false);
    }

    private void recoverFromWest(int shard) {
        sessions.forEach(session -> session.core.close());
        venue.acceptLoss();
        SimulatedReplica standIn = venue.replica(Site.NORTH, shard);
        List<SimulatedReplica> pair = List.of(standIn, venue.replica(Site.WEST, shard));
        venue.replica(Site.SOUTH, shard).kill();
        Scenario.restartWith(standIn, FakeDisk::wipe);
        network.heal();
        run(2000);
        pair.forEach(replica ->
                assertThat(Operator.recover(venue, replica, Site.SOUTH)).isEmpty());
        run(5000);
        pair.forEach(replica -> Operator.changeRules(venue, replica, List.of(new Reopening(1)), objection -> {}));
        run(2000);
    }

    private void trip(ReportLog taker) {
        assertThat(taker.send(sell(2, "hit", 2, 90))).containsExactly("TRADED 2");
        run(200);
    }

    private boolean hasQuoteThere() {
        return hasQuoteIn(2);
    }

    private boolean hasQuoteIn(int instrument) {
        var probe = sell(2, "probe", 1, 90);
        probe.instrument = instrument;
        List<String> answer = session().send(probe);
        assertThat(answer).containsAnyOf("TRADED 1", "RESTED 0");
        return answer.contains("TRADED 1");
    }

    private ReportLog session() {
        var session = new ReportLog(venue, Site.NORTH, sessions.size() + 1, Cursors.NONE);
        sessions.add(session);
        return session;
    }

    private void changeLimits(ReportLog session, int count) {
        var answers = new ArrayList<Boolean>();
        for (int i = 1; i <= count; i++) {
            int sent = i;
            session.changeRisk("limit-" + i, RiskChange.limit(4, 2, i, i), answers);
            venue.await("a change", SimulatedVenue.SECOND, () -> answers.size() == sent);
        }
    }
}
