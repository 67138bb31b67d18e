package halyard.admin;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.GatewayNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UnheardNodesTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void aFrozenGatewayIsNotTakenForAStoppedOne() throws IOException {
        try (var neverAccepting = new ServerSocket(0, 8, LOOPBACK);
                var notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(LOOPBACK, 0));
            List<GatewayNode> gateways = List.of(
                    gateway("heard", neverAccepting.getLocalPort()),
                    gateway("frozen", neverAccepting.getLocalPort()),
                    gateway("stopped", notListening.getLocalPort()));

            assertThat(UnheardNodes.among(gateways, Set.of("heard")))
                    .isEqualTo(new UnheardNodes(List.of("stopped"), List.of("frozen")));
        }
    }

    private static GatewayNode gateway(String name, int port) {
        return new GatewayNode(name, Site.NORTH, new Address(LOOPBACK.getHostAddress(), port));
    }
}
