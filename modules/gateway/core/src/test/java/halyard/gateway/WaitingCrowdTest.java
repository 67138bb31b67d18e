package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.directory.Login;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.Client;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Site;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class WaitingCrowdTest {
    private static final int SESSIONS = 5000;

    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private int backlog = GatewaySettings.DEFAULT.streamBacklogBytes() / 2 + 1;
    private long looks;
    private int acks;

    @Test
    void aMillisecondLooksAtOnlyAFewOfThoseWhoseClientsAreBehindAndAllGoOnLater() {
        GatewayCore core = venue.startCore();
        Login login = Objects.requireNonNull(core.authenticate(TestVenue.KEY));
        for (int session = 1; session <= SESSIONS; session++) {
            core.open(login, session, List.of(new Cursor(0, 0, 0), new Cursor(1, 0, 0)), newClient());
            venue.restElsewhere(session, "a" + session, 1);
        }
        venue.run(30);
        looks = 0;
        venue.run(10);
        long looksInAMillisecond = looks / 10;
        assertThat(acks).isZero();
        backlog = 0;
        venue.run(500);

        assertThat(looksInAMillisecond).isBetween(1L, SESSIONS / 8L);
        assertThat(acks).isEqualTo(SESSIONS);
    }

    private Client newClient() {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.getName().equals("backlog")) {
                looks++;
                return backlog;
            }
            acks += method.getName().equals("onAck") ? 1 : 0;
            return method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null;
        };
        return (Client) Proxy.newProxyInstance(Client.class.getClassLoader(), new Class<?>[] {Client.class}, handler);
    }
}
