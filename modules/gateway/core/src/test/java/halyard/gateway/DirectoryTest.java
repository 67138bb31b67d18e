package halyard.gateway;

import static halyard.gateway.TestVenue.KEY;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.Books;
import halyard.fakeruntime.FakeLoop;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.Client;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.Directory;
import halyard.orders.DirectoryFence;
import halyard.orders.Era;
import halyard.orders.KeyRole;
import halyard.orders.MassCancel;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No gateway here is ever given another venue file than the one that it started with. */
class DirectoryTest {
    private static final Revocation REVOCATION = Revocation.of(Firm.digestOf(KEY));
    private static final Firm NEWCOMER = new Firm(9, "newcomer", 1001, 1100, List.of(Firm.digestOf("new")));

    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final ScriptedShard first = venue.shard;
    private final ScriptedShard second = venue.secondShard;
    private final GatewayCore core = venue.startCore();
    private final List<String> heard = new ArrayList<>();

    @Test
    void aKeyThatAnyShardRevokesStopsThoughTheFileHasIt() {
        logOn(KEY);

        journal(second, REVOCATION);

        assertThat(heard).containsExactly("onEnded");
        assertThat(venue.startCore().authenticate(KEY)).isNull();
        assertThat(copyOf(first).revocations()).containsExactly(REVOCATION);
    }

    @Test
    void aGatewayThatHasHeardNoShardLetsNobodyInAndCallsNoKeyBad() {
        become(Phase.RECOVERING, first, second);

        GatewayCore cold = venue.startCore();

        assertThat(cold.authenticate(KEY)).isNull();
        assertThat(cold.isSurelyBad(KEY)).isFalse();
        assertThat(core.isSurelyBad("added meanwhile")).isFalse();
    }

    @Test
    void aKeyThatIsRevokedOutOfItsReachStopsToo() {
        become(Phase.SEEKING, first, second);
        first.books.rules().apply(REVOCATION);
        venue.run(10_000);

        assertThat(core.authenticate(KEY)).isNull();
    }

    @Test
    void aGoodKeyIsThenInDoubtUntilAShardIsBackAndItsSessionStays() {
        logOn(KEY);
        become(Phase.SEEKING, first, second);
        venue.run(5200);
        assertThat(venue.logOn(0).answers).containsExactly("close UNAVAILABLE");

        second.lead(Site.NORTH);
        venue.run(100);

        assertThat(venue.logOn(0).closed).isFalse();
        assertThat(heard).doesNotContain("onEnded");
    }

    @Test
    void justAfterAPauseItCallsNoInstrumentUnlisted() {
        FakeLoop loop = Objects.requireNonNull(venue.lastCoreLoop);
        loop.pause();
        venue.run(1000);
        journal(first, new Setting.Listing(5, "E", "1", "1"));
        for (String symbol : List.of("E", "mistyped")) {
            core.names
                    .ofSymbol(symbol)
                    .check(
                            1,
                            Deadline.from(loop.nanoTime()).answerByNs(),
                            () -> heard.add(symbol + " denied"),
                            cause -> heard.add(symbol + " retry"));
        }

        loop.resume();
        venue.run(300);
        assertThat(heard).containsExactly("E retry", "mistyped denied");
    }

    @Test
    void backInTouchItSendsNothingUntilItHasHeardWhatWasRevoked() {
        Session session = logOn(KEY);
        become(Phase.SEEKING, first, second);
        session.submit(
                1,
                TestVenue.cancel("held", sell("a", 1, 100)),
                false,
                session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        first.books.rules().apply(REVOCATION);

        first.in(Site.NORTH).become(Phase.PRIMARY, first.epoch);
        venue.run(50);
        session.submit(2, sell("b", 1, 100), false, session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        venue.run(50);
        journal(first);

        assertThat(core.canReach(0)).isTrue();
        assertThat(first.in(Site.NORTH).attempts).isEmpty();
        assertThat(heard).containsExactly("onReject", "onEnded");
    }

    @Test
    void aShardGetsNoOrderOnAnAccountThatItsOwnCopyLacks() {
        second.replicas.forEach(replica -> replica.ignoresDefinitions = true);
        AccountRanges accounts = AccountRanges.of(1, 100).with(new AccountRanges.Range(501, 600));
        venue.apply(
                venue.withFirms(new Firm(1, "first", accounts, Map.of(KeyRole.TRADING, List.of(Firm.digestOf(KEY))))));
        Session session = logOn(KEY);

        order(session, 501, 1);
        order(session, 501, 2);
        order(session, 100, 2);
        order(session, 300, 2);
        second.replicas.forEach(replica -> replica.ignoresDefinitions = false);
        venue.run(200);
        order(session, 501, 2);

        assertThat(heard).containsExactly("onAnswer", "onReject", "onAnswer", "onInvalid", "onAnswer");
    }

    @Test
    void aShardThatWasAwayGetsTheChangesBeforeAMassCancelThoughTheFirstIsAwayNow() {
        become(Phase.SEEKING, second);
        venue.apply(venue.withFirms(new Firm(1, "first", 1, 50, List.of(Firm.digestOf(KEY)))));
        become(Phase.SEEKING, first);
        Session canceller = logOn(KEY);
        canceller.massCancel(1, MassCancel.ofFirm(2, sell("all", 1, 1).clientId), canceller.deadlineFromNow());

        second.replicas.forEach(replica -> replica.ignoresDefinitions = true);
        second.lead(Site.NORTH);
        venue.run(200);
        assertThat(second.in(Site.NORTH).attempts).as("only a lookup").containsExactly("mass cancel@0");
        second.replicas.forEach(replica -> replica.ignoresDefinitions = false);
        venue.run(200);

        assertThat(copyOf(second).accountsOf(1)).isEqualTo(AccountRanges.of(1, 50));
        assertThat(second.in(Site.NORTH).attempts).endsWith("mass cancel@" + second.epoch);
    }

    @Test
    void aRoleBoundsWhatItsKeyMayDo() {
        venue.apply(venue.withFirms(new Firm(
                1,
                "first",
                AccountRanges.of(1, 100),
                Map.of(
                        KeyRole.READ_ONLY, List.of(Firm.digestOf("reads")),
                        KeyRole.MARKET_DATA, List.of(Firm.digestOf("watches"))))));

        for (String key : List.of("reads", "watches")) {
            Session session = logOn(key, 0);
            session.massCancel(1, MassCancel.ofFirm(0, sell("all", 1, 1).clientId), session.deadlineFromNow());
            session.queries.openOrders(2, 0, 1, session.deadlineFromNow());
            venue.run(200);
        }

        assertThat(heard).containsExactly("onInvalid", "onOpenOrders", "onInvalid", "onInvalid");
    }

    @Test
    void aKeyThatDoesNotTradeIsToldSoAndCanNotTakeATradersSession() {
        AccountRanges accounts = AccountRanges.of(1, 100).with(new AccountRanges.Range(501, 600));
        venue.apply(venue.withFirms(new Firm(
                1,
                "first",
                accounts,
                Map.of(
                        KeyRole.TRADING,
                        List.of(Firm.digestOf(KEY)),
                        KeyRole.CLEARING,
                        List.of(Firm.digestOf("clears"))))));
        RawClient trader = venue.logOn(1);

        assertThat(venue.logOn("clears", 0).entitlements).isEqualTo("CLEARING 1-100 501-600");
        assertThat(venue.logOn("clears", 1).answers).containsExactly("close BAD_KEY");
        assertThat(trader.closed).isFalse();
    }

    @Test
    void aFirstStartOnTwoFilesGivesEveryShardTheSameOne() {
        become(Phase.RECOVERING, first, second);
        first.replicas.forEach(replica -> replica.ignoresDefinitions = true);
        startOn(venue.withFirms(new Firm(1, "spelt-otherwise", 1, 100, List.of())));
        resumeWithOnly(first, List.of());
        resumeWithOnly(second, List.of());
        assertThat(second.books.rules().definitions().all()).containsExactly(new DirectoryFence(1));

        first.replicas.forEach(replica -> replica.ignoresDefinitions = false);
        venue.run(500);

        assertThat(copyOf(second).isInForce()).isTrue();
        assertThat(copyOf(second).changesAfter(0)).isEqualTo(copyOf(first).changesAfter(0));
    }

    @Test
    void theFirstShardGetsBackFromAnotherWhatAResumeLost() {
        List<Setting> before = first.books.rules().forGateways(0);
        venue.apply(venue.withFirms(NEWCOMER));
        become(Phase.SEEKING, second);

        resumeWithOnly(first, before);
        assertThat(copyOf(first).isCompleteIn(1))
                .as("ready to give out numbers")
                .isFalse();
        assertThat(core.authenticate(KEY)).isNull();
        second.lead(Site.NORTH);
        venue.run(500);

        assertThat(copyOf(first).isCompleteIn(1)).isTrue();
        assertThat(copyOf(first).nameOf(9)).isEqualTo("newcomer");
        assertThat(copyOf(second).changesAfter(0)).isEqualTo(copyOf(first).changesAfter(0));
    }

    @Test
    void whenEveryShardGoesBackARevocationStandsAndOtherChangesDoNot() {
        List<Setting> firstBefore = first.books.rules().forGateways(0);
        List<Setting> secondBefore = second.books.rules().forGateways(0);
        journal(first, REVOCATION);
        venue.apply(venue.withFirms(NEWCOMER));
        become(Phase.RECOVERING, first, second);

        resumeWithOnly(first, firstBefore);
        resumeWithOnly(second, secondBefore);

        assertThat(core.authenticate("new")).isNull();
        assertThat(core.authenticate(TestVenue.OTHER_KEY)).isNotNull();
        assertThat(venue.startCore().authenticate(KEY)).isNull();
    }

    @Test
    void aListingThatAResumeLostIsForgotten() {
        List<Setting> before = first.books.rules().forGateways(0);
        journal(first, new Instrument(5, "LOST").toListing());
        assertThat(core.instruments().bySymbol("LOST")).isNotNull();

        var other = new Instrument(5, "OTHER");
        resumeWithOnly(
                first,
                Stream.concat(before.stream(), Stream.of(other.toListing())).toList());

        assertThat(core.instruments().bySymbol("LOST")).isNull();
        assertThat(core.instruments().byId(5)).isEqualTo(other);
    }

    /** The names that adapters keep by era outlive a core, and are found by their instrument. */
    @Test
    void aNewCoreKnowsNoInstrumentBeforeItsShardsEra() {
        resumeWithOnly(first, first.books.rules().forGateways(0));
        var seen = new LinkedHashSet<String>();

        venue.world.newLoop("second", Site.NORTH.ordinal()).start(loop -> {
            var cold = new GatewayCore(venue.withFirms(), Site.NORTH, loop, GatewaySettings.TINY);
            return nowNs -> {
                seen.add("era " + cold.era(0) + (cold.instruments().byId(1) == null ? "" : ", listed"));
                return cold.work(nowNs);
            };
        });
        venue.run(500);

        assertThat(seen).contains("era 0", "era 1, listed").doesNotContain("era 0, listed");
    }

    private static Directory copyOf(ScriptedShard shard) {
        return shard.books.rules().definitions().directory();
    }

    private void journal(ScriptedShard shard, Setting... settings) {
        Stream.of(settings).forEach(shard.books.rules()::apply);
        shard.replicas.forEach(ScriptedReplica::publishRules);
        venue.run(200);
    }

    private void become(Phase phase, ScriptedShard... shards) {
        for (ScriptedShard shard : shards) {
            shard.replicas.forEach(replica -> replica.become(phase, shard.epoch));
        }
        venue.run(100);
    }

    private void resumeWithOnly(ScriptedShard shard, List<Setting> kept) {
        shard.books = new Books(1);
        kept.forEach(shard.books.rules()::apply);
        shard.epoch = Era.firstEpochAfter(shard.epoch);
        shard.lead(Site.NORTH);
        venue.run(1000);
    }

    private void startOn(Venue file) {
        venue.world
                .newLoop("other", Site.NORTH.ordinal())
                .start(loop -> new GatewayCore(file, Site.NORTH, loop, GatewaySettings.TINY));
    }

    private void order(Session session, int account, int instrument) {
        Action order = sell("a", 1, 100);
        order.account = account;
        order.instrument = instrument;
        session.submit(account, order, false, session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        venue.run(200);
    }

    private Session logOn(String key) {
        return logOn(key, 1);
    }

    private Session logOn(String key, int number) {
        Client deaf = LookupsTest.deafClient();
        Client client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (proxy, method, arguments) -> {
                    if (method.getName().startsWith("on") && !method.getName().equals("onTick")) {
                        heard.add(method.getName());
                    }
                    return method.invoke(deaf, arguments);
                });
        return core.open(Objects.requireNonNull(core.authenticate(key)), number, List.of(), client);
    }
}
