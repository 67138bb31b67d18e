package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventReader;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.orders.Lookup;
import halyard.gateway.session.Client;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LookupsTest {
    private static final int PLACES = GatewaySettings.TINY.queries();

    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final GatewayCore core = venue.startCore();

    @Test
    void oneFirmsFloodLeavesRoomForAnotherAndItsShareComesBack() {
        Session loud = open(TestVenue.KEY);

        int share = admitted(loud, 2 * PLACES);
        assertThat(admitted(open(TestVenue.OTHER_KEY), 10)).isEqualTo(10);
        assertThat(share).isEqualTo(PLACES / 2);

        venue.run(2000);
        assertThat(admitted(loud, 2 * PLACES)).isEqualTo(share);
    }

    @Test
    void aReplicaThatIsRebuildingItsIndexIsNotAsked() {
        venue.shard.lead(Site.SOUTH);
        ScriptedReplica local = venue.shard.in(Site.NORTH);
        local.lacksIndex = true;
        venue.run(200);

        admitted(open(TestVenue.KEY), 1);
        venue.run(20);

        assertThat(local.attempts).isEmpty();
        assertThat(venue.shard.in(Site.SOUTH).attempts).hasSize(1);
    }

    /** No time passes, so only refusals are heard. */
    private static int admitted(Session session, int lookups) {
        int[] left = {lookups};
        var listener = new Lookup() {
            @Override
            public void onFound(EventReader event) {}

            @Override
            public void onMissing() {}

            @Override
            public void onFailed(RejectCause cause) {
                left[0]--;
            }
        };
        for (int i = 0; i < lookups; i++) {
            session.lookUp(TestVenue.sell("id" + i, 1, 1), listener);
        }
        return left[0];
    }

    private Session open(String key) {
        return core.open(Objects.requireNonNull(core.authenticate(key)), 0, List.of(), deafClient());
    }

    static Client deafClient() {
        return (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(),
                new Class<?>[] {Client.class},
                (proxy, method, arguments) -> method.isDefault()
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : method.getReturnType() == int.class ? (Object) 0 : null);
    }
}
