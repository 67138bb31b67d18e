package halyard.simulator;

import static halyard.orders.MarketControl.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.fakeruntime.KnownBug;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.FirmRequest;
import halyard.orders.MarketControl;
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
    @KnownBug("quote-enters-after-trip")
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
    void itIsNotCountedAmongTheFirmsChanges() {
        requireALateCopyToBeARepeatAfter(FirmRequest.REMEMBERED - 1);
    }

    @Test
    @KnownBug("very-late-risk-change")
    void aChangeIsKnownHoweverManyFollowIt() {
        requireALateCopyToBeARepeatAfter(FirmRequest.REMEMBERED);
    }

    private void requireALateCopyToBeARepeatAfter(int changes) {
        ReportLog maker = session();
        var wereNew = new ArrayList<Boolean>();
        change(maker, "old", RiskChange.unblock(3), wereNew);
        run(200);
        changeLimits(maker, changes - 1);
        change(maker, "new", RiskChange.block(3), wereNew);
        trip(maker);
        change(maker, "old", RiskChange.unblock(3), wereNew);
        run(200);

        assertThat(wereNew).containsExactly(true, true, false);
    }

    private void trip(ReportLog taker) {
        assertThat(taker.send(sell(2, "hit", 2, 90))).containsExactly("TRADED 2");
        run(200);
    }

    private boolean hasQuoteThere() {
        var probe = sell(2, "probe", 1, 90);
        probe.instrument = 2;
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
            change(session, "limit-" + i, RiskChange.limit(4, 2, i, i), answers);
            venue.await("a change", SimulatedVenue.SECOND, () -> answers.size() == sent);
        }
    }

    private static void change(ReportLog session, String id, RiskChange change, List<Boolean> wereNew) {
        session.core.changeRisk(ClientId.of(id), change, new Reply<>() {
            @Override
            public void onAnswer(Boolean isNew) {
                wereNew.add(isNew);
            }

            @Override
            public void onFailure(Failure failure) {
                throw new AssertionError(failure);
            }
        });
    }
}
