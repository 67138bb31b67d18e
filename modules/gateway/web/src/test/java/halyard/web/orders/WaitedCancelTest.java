package halyard.web.orders;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.GatewaySettings;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.orders.Expiry;
import halyard.gateway.core.session.Client;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancel;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.web.json.Requests;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel has waited for its logon or through a pause, and no replica answers its lookup. */
class WaitedCancelTest {
    private static final long MS = 1_000_000;
    private static final Instrument INSTRUMENT = new Instrument(1, "A");

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop loop = world.newLoop("port", 0);
    private final Chains chains = new Chains(Runnable::run, 1);
    private final List<Long> adopted = new ArrayList<>();
    private int rejects;

    @ParameterizedTest
    @ValueSource(longs = {450, 5000})
    void thatWaitCountsTowardsItsLimitButLeavesItASecond(long waitedMs) {
        ChainFollower follower = open();
        Action cancel = amendment(ActionKind.CANCEL, "c");
        long expiresNs = Expiry.ofInputSince(loop.nanoTime());
        world.runFor(waitedMs * MS);

        long waitedNs = Expiry.ageOfInput(expiresNs, loop.nanoTime());
        follower.submit(1, new Requests.Attempt(cancel, INSTRUMENT, true), expiresNs, waitedNs);

        run(1000);
        assertThat(rejects).isZero();
        run(200);
        assertThat(rejects).isOne();
    }

    @Test
    void soDoAMassCancelsWaitsForItsLogonAndBehindALookup() {
        ChainFollower follower = open();
        submit(follower, 1, amendment(ActionKind.REDUCE, "r"));
        follower.massCancel(2, MassCancel.ofFirm(0, amendment(ActionKind.CANCEL, "all").clientId), 350 * MS);

        run(1000);
        assertThat(rejects).isOne();
        run(300);
        assertThat(rejects).isEqualTo(2);
    }

    @Test
    void anOrderThatHasWaitedForBothGetsALimitOfItsOwn() {
        ChainFollower follower = open();
        submit(follower, 1, amendment(ActionKind.REDUCE, "r"));
        run(200);
        Action order = amendment(ActionKind.NEW, "n");
        order.refId.setText("");
        order.price = 1;
        submit(follower, 2, order);

        run(400);

        assertThat(adopted).containsExactly(2L);
    }

    private void submit(ChainFollower follower, long request, Action action) {
        var attempt = new Requests.Attempt(action, INSTRUMENT, false);
        follower.submit(request, attempt, Expiry.ofInputSince(loop.nanoTime()), 350 * MS);
    }

    private static Action amendment(ActionKind kind, String id) {
        var action = new Action();
        action.kind = kind;
        action.account = 1;
        action.instrument = INSTRUMENT.id();
        action.clientId.setText(id);
        action.refId.setText("a");
        action.quantity = kind == ActionKind.CANCEL ? 0 : 1;
        return action;
    }

    private void run(int ms) {
        for (int i = 0; i < ms; i += 10) {
            world.runFor(10 * MS);
            chains.work(loop.nanoTime());
        }
    }

    private ChainFollower open() {
        var venue = new Venue(
                7,
                1,
                Arrays.stream(Site.values())
                        .map(site ->
                                new EngineNode("engine-" + site, site, new Address(site.toString(), 1), List.of(0)))
                        .toList(),
                List.of(new GatewayNode("gateway", Site.NORTH, new Address("gateway", 1))),
                List.of(INSTRUMENT),
                List.of(new Firm(1, "first", 1, 100, List.of(Firm.digestOf("key")))),
                Map.of(),
                Tuning.DEFAULT);
        var core = new GatewayCore(venue, Site.NORTH, loop, GatewaySettings.TINY);
        core.definitionsOf(0).add(venue.firms().get(0).toAccounts());
        loop.start(started -> core);
        Login login = Objects.requireNonNull(core.authenticate("key"));
        var client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (proxy, method, arguments) -> {
                    rejects += method.getName().equals("onReject") ? 1 : 0;
                    return method.isDefault()
                            ? InvocationHandler.invokeDefault(proxy, method, arguments)
                            : method.getReturnType() == int.class ? (Object) 0 : null;
                });
        return new ChainFollower(
                chains, core, login, core.open(login, 1, List.of(), client), client, 1, (request, late, sinceNs) -> {
                    adopted.add(request);
                    return request;
                });
    }
}
