package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.orders.AccountRanges;
import halyard.orders.DirectoryChange;
import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Firm;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request waits in West's gateway as that hears that its key or account is lost. The firm has a spare key. */
final class LostAccessTest extends MarketScenario {
    private static final String SPARE = "spare";
    private static final DirectoryChange.Edit WITHDRAW = new DirectoryChange.Withdraw(1, new AccountRanges.Range(1, 1));

    private boolean isRevoked;

    @BeforeEach
    void addASpareKey() {
        venue.gateway(Site.WEST).serveText();
        changeDirectory(new DirectoryChange.AddKey(1, Firm.digestOf(SPARE), KeyRole.TRADING));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersThatWaitForTheirSessionsNumberAreNotSent(boolean losesAccount) {
        TextCaller caller = callWest();
        DirectoryChange withdrawal = nextChange(WITHDRAW);
        cutWestOff();
        if (losesAccount) {
            command(withdrawal);
        } else {
            revoke();
        }

        sendAsTheCutEnds(i -> caller.post("", order("late-" + i) + ", 'session': " + SessionKey.FIRST_FOR_NAMES));

        assertThatNoActionIsSequenced();
    }

    @Test
    void norIsARiskChangeThatWaitsForItsForecast() {
        TextCaller caller = callWest();
        revoke();
        long position = position();

        caller.postTo("/v1/risk", "'client_id': 'late', 'change': 'block', 'account': 1");
        run(2000);

        assertThat(caller.heard).startsWith("HTTP/1.1 429");
        assertThat(position()).isEqualTo(position);
    }

    @Test
    void norAMassCancelWhoseSessionIsEndedForNewAccounts() {
        logOnWithOrder(Site.NORTH);
        TextCaller caller = callWest();
        DirectoryChange grant = nextChange(new DirectoryChange.Grant(new Setting.Accounts(1, "firm", 100, 100)));
        cutWestOff();
        revoke();
        command(grant);
        long position = position();

        sendAsTheCutEnds(i -> caller.post("/mass_cancel", "'client_id': 'late-" + i + "', 'scope': 'firm'"));

        assertThat(position()).isEqualTo(position);
    }

    @Test
    void norAClosedConnectionsCancelOnAWithdrawnAccount() {
        PlainClient client = logOnWithOrder(Site.WEST);
        DirectoryChange withdrawal = nextChange(WITHDRAW);
        cutWestOff();
        command(withdrawal);
        long position = position();

        sendAsTheCutEnds(i -> {
            if (client.isOpen()) {
                client.cancel("late-" + i, "order");
            }
        });

        assertThat(position()).isEqualTo(position);
    }

    /** South has the revocation on its disk, but North is lost before it can say that it is final. */
    @Test
    void aNewPrimaryObeysARevocationThatItHasYetToMatch() {
        TextCaller caller = callWest();
        caller.get("/v1/orders");
        run(500);
        SimulatedReplica north = venue.replica(Site.NORTH, 0);
        north.loop().setWorkerLatency("sync", 20 * MS, 20 * MS);
        network.block(NORTH, WEST);
        world.after(10 * MS, () -> network.block(NORTH, Site.SOUTH.ordinal()));
        revoke();
        north.losePower();
        venue.replica(Site.WEST, 0).loop().setWorkerLatency("sync", 30 * MS, 30 * MS);
        venue.replica(Site.SOUTH, 0).loop().setWorkerLatency("sync", 30 * MS, 30 * MS);

        for (int i = 0; i < 400; i++) {
            caller.post("", order("late-" + i));
            run(2);
        }
        assertThat(venue.replica(Site.SOUTH, 0).isIn(Phase.PRIMARY)).isTrue();
        north.startIfDown();
        network.heal();
        run(2000);

        assertThatNoActionIsSequenced();
    }

    @Test
    void theSpareKeyKeepsItsAcksAndItsSession() {
        TextCaller leaked = callWest();
        TextCaller spare = callWest();
        spare.key = SPARE;
        leaked.post("", order("first"));
        run(500);

        for (int i = 0; i < 40; i++) {
            spare.post("", order("spare-" + i));
            if (i == 20) {
                revoke();
            }
            run(5);
        }
        run(500);
        assertThat(spare.heard).doesNotContain("unknown");

        spare.heard.setLength(0);
        spare.post("", order("last"));
        run(500);
        assertThat(spare.heard).contains("rested");
    }

    private static String order(String id) {
        return "'client_id': '" + id + "', 'account': 1, 'instrument': 'I1', 'side': 'buy', 'quantity': 1, 'price': 1";
    }

    private TextCaller callWest() {
        var caller = new TextCaller(venue, Site.WEST);
        run(100);
        return caller;
    }

    private void cutWestOff() {
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
        run(1000);
    }

    private void sendAsTheCutEnds(IntConsumer request) {
        for (int i = 0; i < 50; i++) {
            request.accept(i);
            run(50);
            if (i == 2) {
                network.heal();
            }
        }
        run(2000);
    }

    private void assertThatNoActionIsSequenced() {
        HistoryReader.read(venue, 0, event -> assertThat(event.kind).isNotEqualTo(EventKind.ACTION));
    }

    private long position() {
        return venue.replica(Site.NORTH, 0).replica().position();
    }

    private void revoke() {
        Operator.changeRules(
                venue,
                venue.replica(Site.NORTH, 0),
                List.of(Revocation.of(Firm.digestOf(SimulatedVenue.KEY))),
                objection -> isRevoked = objection.isEmpty());
        venue.await("the revocation", SimulatedVenue.SECOND, () -> isRevoked);
    }
}
