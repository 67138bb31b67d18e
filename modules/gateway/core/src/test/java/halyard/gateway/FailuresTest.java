package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.EndCause;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.directory.Login;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.Client;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Tenure;
import halyard.orders.Site;
import halyard.shardprotocol.GuardRequest;
import halyard.venue.Firm;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one session or replica does ends no other session, or at worst makes them log on again. */
class FailuresTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);

    @Test
    void anActionOfASessionThatIsStillClaimingItsNumberHarmsNothing() {
        RawClient bystander = venue.logOn(TestVenue.OTHER_KEY, 1);
        venue.shard.replicas.forEach(replica -> replica.swallowing = true);
        RawClient claiming = venue.logOn(64_500);

        venue.restElsewhere(64_500, "a", 1);
        venue.run(5);

        assertThat(claiming.closed).isFalse();
        assertThat(bystander.closed).isFalse();
    }

    @Test
    void aClientThatThrowsHearsOnlyItsEndAndOthersGoOn() {
        venue.survives = true;
        GatewayCore core = venue.startCore();
        List<String> broken = open(core, TestVenue.KEY, 1, "onAck");
        List<String> sound = open(core, TestVenue.KEY, 2, "nothing");
        venue.run(5);

        venue.restElsewhere(1, "a", 2);
        venue.restElsewhere(2, "b", 2);
        venue.run(5);

        assertThat(broken).containsExactly("onAck", "UNAVAILABLE");
        assertThat(sound).containsExactly("onAck", "onAck");
        assertThat(venue.survived).hasSize(1);
    }

    @Test
    void eventsWithARightChecksumAndWrongContentsMakeClientsLogOnAgain() {
        venue.survives = true;
        RawClient before = venue.logOn(1);

        venue.shard.appendNonsense();
        venue.run(500);
        RawClient after = venue.logOn(1);
        after.submit(sell("a", 10, 100));
        venue.run(5);

        assertThat(before.answers).containsExactly("close UNAVAILABLE");
        assertThat(after.answers).containsExactly("a RESTED #1");
        assertThat(venue.survived).hasSize(1);
    }

    @Test
    void aFailureOfALeaseDoesNotComeAgainAfterTheRestart() {
        venue.survives = true;
        GatewayCore core = venue.startCore();
        Session session = core.open(
                Objects.requireNonNull(core.authenticate(TestVenue.KEY)), 1, List.of(), LookupsTest.deafClient());
        session.tenure.begin(Tenure.Claim.SHARES);
        session.generation = -1; // No message can carry that.
        session.tenure.cancelOnDisconnect(1000);

        venue.run(1000);

        assertThat(venue.survived).hasSize(1);
        assertThat(core.canReach(0)).isTrue();
    }

    @Test
    void norDoesItDropAnotherSessionsRequestForCancelOnDisconnect() {
        venue.survives = true;
        GatewayCore core = venue.startCore();
        for (int number : List.of(1, 2)) {
            Session session = core.open(
                    Objects.requireNonNull(core.authenticate(TestVenue.KEY)),
                    number,
                    List.of(),
                    LookupsTest.deafClient());
            session.tenure.begin(Tenure.Claim.SHARES);
            session.generation = number == 1 ? -1 : 0;
            session.tenure.cancelOnDisconnect(1000L * number);
        }

        venue.run(1000);

        assertThat(venue.survived).hasSize(1);
        assertThat(venue.shard.replicas.stream().flatMap(replica -> replica.guardRequests.stream()))
                .singleElement()
                .returns(2000, GuardRequest::graceMs);
    }

    @Test
    void aReplayOfSuchEventsEndsNobodysSession() {
        venue.shard.replicas.forEach(replica -> replica.holdingEvents = true);
        venue.shard.appendNonsense();
        venue.restElsewhere(1, "missed", 1);
        venue.run(50);
        venue.restartGateway();
        RawClient bystander = venue.logOn(TestVenue.OTHER_KEY, 1);

        venue.logOn(1, new Cursor(0, 0, 0));
        venue.run(500);

        assertThat(venue.shard.in(Site.NORTH).pagesRead).isPositive();
        assertThat(bystander.closed).isFalse();
    }

    @Test
    void onlyARevokedKeyEndsASessionForGood() {
        GatewayCore core = venue.startCore();
        List<String> grown = open(core, TestVenue.OTHER_KEY, 1, "nothing");
        List<String> revoked = open(core, TestVenue.KEY, 1, "nothing");

        venue.apply(venue.withFirms(
                new Firm(1, "first", 1, 100, List.of(Firm.digestOf("a new key"))),
                new Firm(2, "second", TestVenue.OTHER_ACCOUNT, 300, List.of(Firm.digestOf(TestVenue.OTHER_KEY)))));

        assertThat(grown).containsExactly("UNAVAILABLE");
        assertThat(revoked).containsExactly("REVOKED");
    }

    @Test
    void aSessionThatKeysShareOutlivesTheKeyThatOpenedIt() {
        GatewayCore core = venue.startCore();
        Login first = Objects.requireNonNull(core.authenticate(TestVenue.KEY));
        List<String> heard = open(core, first.forAnyKey(), 1, "nothing");

        venue.apply(venue.withFirms(new Firm(1, "first", 1, 100, List.of(Firm.digestOf("a new key")))));
        assertThat(heard).isEmpty();
        venue.apply(venue.withFirms(new Firm(2, "second", TestVenue.OTHER_ACCOUNT, 200, List.of(Firm.digestOf("b")))));
        assertThat(heard).containsExactly("REVOKED");
    }

    @Test
    void oneFirmCannotTakeEverySession() {
        for (int session = 1; session <= GatewaySettings.TINY.sessions(); session++) {
            venue.logOn(session);
        }

        assertThat(venue.logOn(100).answers).containsExactly("close UNAVAILABLE");
        assertThat(venue.logOn(TestVenue.OTHER_KEY, 1).closed).isFalse();
    }

    @Test
    void aFirmWhoseManyClientsAreEachALittleBehindLosesThemWhenMemoryIsShort() {
        var small = new GatewaySettings(256, 8, 32 << 10, 16 << 10, 64 << 10, 1 << 20, 64 << 10, 64, 16, 128);
        var tight = new TestVenue(Site.NORTH, small, 1);
        tight.world.network().setWindow(1 << 10);
        List<RawClient> deaf =
                IntStream.rangeClosed(1, 10).mapToObj(tight::logOn).toList();
        RawClient bystander = tight.logOn(TestVenue.OTHER_KEY, 1);

        deaf.forEach(client -> client.loop.pause());
        IntStream.rangeClosed(1, 10).forEach(session -> tight.restElsewhere(session, session + "-", 200));
        tight.run(300);
        deaf.forEach(client -> client.loop.resume());
        tight.run(100);

        assertThat(deaf).anyMatch(client -> client.closed);
        assertThat(bystander.closed).isFalse();
    }

    /** A default method that the guard lacked would swallow its calls. */
    @Test
    void theGuardPassesOnEveryCall() throws ClassNotFoundException {
        Method[] guarded =
                Class.forName("halyard.gateway.session.GuardedClient").getDeclaredMethods();

        assertThat(Arrays.stream(guarded).map(Method::getName))
                .containsAll(Arrays.stream(Client.class.getMethods())
                        .map(Method::getName)
                        .toList());
    }

    /** Returns the acks that it hears, and the cause of its end. */
    private static List<String> open(GatewayCore core, String key, int number, String throwsIn) {
        return open(core, Objects.requireNonNull(core.authenticate(key)), number, throwsIn);
    }

    private static List<String> open(GatewayCore core, Login login, int number, String throwsIn) {
        List<String> heard = new ArrayList<>();
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (List.of("onAnswer", "onEarlierAck", "keepsCursors").contains(method.getName())) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            if (method.getName().equals("onAck") || method.getName().equals("onEnded")) {
                heard.add(arguments[0] instanceof EndCause cause ? cause.name() : method.getName());
            }
            if (method.getName().equals(throwsIn)) {
                throw new IllegalStateException("an adapter's bug");
            }
            return method.getReturnType() == int.class ? 0 : null;
        };
        var client =
                (Client) Proxy.newProxyInstance(Client.class.getClassLoader(), new Class<?>[] {Client.class}, handler);
        core.open(login, number, List.of(), client);
        return heard;
    }
}
