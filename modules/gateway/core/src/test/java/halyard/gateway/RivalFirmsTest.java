package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Cursor;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Firm;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Two edits of the venue file each give the next free ID to a firm of their own. */
class RivalFirmsTest {
    private static final Firm ALPHA = new Firm(9, "alpha", 1001, 1100, List.of(Firm.digestOf("alpha's key")));
    private static final Firm BETA = new Firm(9, "beta", 2001, 2100, List.of(Firm.digestOf("beta's key")));

    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final GatewayCore alphas = venue.startCore();
    private final GatewayCore betas = venue.startCore();
    private final List<String> heardByAlpha = new ArrayList<>();

    @Test
    void theFirmThatLostHearsNoneOfTheOthersReports() {
        letBetaWin();
        Action order = sell("a", 1, 100);
        order.account = BETA.firstAccount();
        order.session = SessionKey.of(9, 1);
        venue.shard.sequence(order);
        venue.run(100);

        logOnAsAlpha(alphas, new Cursor(0, 0, 0));
        venue.run(500);

        assertThat(heardByAlpha).containsExactly("onEnded");
    }

    @Test
    void norDoesItCancelItsOrders() {
        letBetaWin();

        Session session = logOnAsAlpha(alphas);
        session.cancelOnDisconnect(1000);
        session.massCancel(1, MassCancel.ofFirm(0, sell("all", 1, 1).clientId));
        venue.run(500);

        assertThat(heardByAlpha).containsExactly("onReject", "onEnded");
        assertThat(venue.shard.in(Site.NORTH).presences).isZero();
    }

    @Test
    void notEvenThroughACoreThatHasYetToHearAShard() {
        letBetaWin();
        setPhases(Phase.RECOVERING);
        GatewayCore cold = venue.startCore();
        cold.update(venue.withFirms(ALPHA));

        logOnAsAlpha(cold).massCancel(1, MassCancel.ofFirm(0, sell("all", 1, 1).clientId));

        assertThat(heardByAlpha).containsExactly("onReject");
    }

    @Test
    void aFirmWhoseNewAccountsMustWaitKeepsItsOldOnes() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
        alphas.update(venue.withFirms(new Firm(2, "second", TestVenue.OTHER_ACCOUNT, 300, ALPHA.keyDigests())));
        Session session = logOnAsAlpha(alphas);
        Action order = sell("a", 1, 100);
        order.instrument = 2;

        for (int account : List.of(300, 200)) {
            order.account = account;
            session.submit(account, order, false, Long.MAX_VALUE);
            venue.run(500);
        }

        assertThat(heardByAlpha).containsExactly("onReject", "onAnswer");
    }

    @Test
    void shardsThatComeBackOneAfterAnotherDoNotTakeOneEach() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
        alphas.update(venue.withFirms(ALPHA));
        venue.run(500);

        venue.shard.books.rules().apply(BETA.toAccounts());
        betas.update(venue.withFirms(BETA));
        venue.shard.lead(Site.NORTH);
        tellOfRules();

        assertThat(venue.secondShard.books.rules().definitions().accounts())
                .filteredOn(range -> range.firm() == 9)
                .extracting(Setting.Accounts::name)
                .containsExactly("beta");
    }

    private void letBetaWin() {
        betas.update(venue.withFirms(BETA));
        venue.run(500);
        alphas.update(venue.withFirms(ALPHA));
        venue.run(100);
    }

    private void setPhases(Phase phase) {
        for (ScriptedShard shard : List.of(venue.shard, venue.secondShard)) {
            shard.replicas.forEach(replica -> replica.become(phase, shard.epoch));
        }
    }

    private void tellOfRules() {
        venue.shard.replicas.forEach(ScriptedReplica::publishRules);
        venue.run(1000);
    }

    private Session logOnAsAlpha(GatewayCore core, Cursor... cursors) {
        Client deaf = LookupsTest.deafClient();
        Client client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (proxy, method, arguments) -> {
                    if (method.getName().startsWith("on") && !method.getName().equals("onTick")) {
                        heardByAlpha.add(method.getName());
                    }
                    return method.invoke(deaf, arguments);
                });
        return core.open(Objects.requireNonNull(core.authenticate("alpha's key")), 1, List.of(cursors), client);
    }
}
