package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverrunTest extends SharedVenue {
    @Test
    void aClientThatOutrunsTheGatewayIsLoggedOut() {
        String order = order("a", 1, venue().newSymbol(), "buy", "1", "5");
        try (var client = venue().trader(NORTH)) {
            // Only a duplicate can be written again as it is, and so faster than any gateway reads.
            String duplicates = client.frame("35=0|43=Y").repeat(1000);
            new Thread(() -> flood(client, order, duplicates)).start();

            long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
            Received message = client.nextUnchecked();
            while (!message.get(35).equals("5") && System.nanoTime() < endNs) {
                message = client.nextUnchecked();
            }

            assertThat(message.has("35=5").get(58)).contains("sends faster");
        }
    }

    @Test
    void aResendThatTheGatewayAskedForIsNoOverrun() {
        String order = order("a", 1, venue().newSymbol(), "buy", "1", "5") + "|43=Y";
        venue().trader(NORTH).close(); // It waits for the primaries.
        try (var client = new RawClient(venue().address(NORTH), venue().newSession())) {
            client.number = 1_000_000_000;
            client.logOn(TestVenue.ACME_KEY, "789=1").has("35=A");
            client.number = 1;
            String duplicates = client.frame("35=0|43=Y").repeat(1000);
            new Thread(() -> flood(client, order, duplicates)).start();

            for (long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(4); System.nanoTime() < endNs; ) {
                assertThat(client.nextUnchecked().get(35)).isNotEqualTo("5");
            }
        }
    }

    private static void flood(RawClient client, String order, String filler) {
        try {
            while (true) {
                client.sendBytes(filler
                        + Stream.generate(() -> client.frame(order)).limit(20).collect(Collectors.joining()));
            }
        } catch (UncheckedIOException closed) {
            // By the gateway or by the test.
        }
    }
}
