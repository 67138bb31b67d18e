package halyard.web.orders;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.GatewaySettings;
import halyard.gateway.core.Client;
import halyard.gateway.core.Expiry;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Login;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.web.json.Requests;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel has waited for its logon or through a pause, and no replica answers its lookup. */
class WaitedCancelTest {
    private static final long MS = 1_000_000;
    private static final Instrument INSTRUMENT = new Instrument(1, "A");

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop loop = world.newLoop("port", 0);
    private final Chains chains = new Chains(Runnable::run, 1);
    private int rejects;

    @ParameterizedTest
    @ValueSource(longs = {450, 5000})
    void thatWaitCountsTowardsItsLimitButLeavesItASecond(long waitedMs) {
        ChainFollower follower = open();
        var cancel = new Action();
        cancel.kind = ActionKind.CANCEL;
        cancel.account = 1;
        cancel.instrument = INSTRUMENT.id();
        cancel.clientId.setText("c");
        cancel.refId.setText("a");
        long expiresNs = Expiry.ofInputSince(loop.nanoTime());
        world.runFor(waitedMs * MS);

        long waitedNs = Expiry.ageOfInput(expiresNs, loop.nanoTime());
        follower.submit(1, new Requests.Attempt(cancel, INSTRUMENT, true), expiresNs, waitedNs);

        run(1000);
        assertThat(rejects).isZero();
        run(200);
        assertThat(rejects).isOne();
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
        loop.start(started -> core);
        Login login = Objects.requireNonNull(core.authenticate("key"));
        var client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (proxy, method, arguments) -> {
                    rejects += method.getName().equals("onReject") ? 1 : 0;
                    return method.getReturnType() == int.class ? (Object) 0 : null;
                });
        return new ChainFollower(
                chains,
                core,
                login,
                core.open(login, 1, List.of(), client),
                client,
                1,
                (request, late, sinceNs) -> request);
    }
}
