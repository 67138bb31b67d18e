package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client dials a gateway many times at once, over TLS. */
class ManyHandshakesTest implements LinkHandler {
    private static final int DIALS = 40;
    private static final long SLOW_HANDSHAKE_NS = 50_000_000;

    private final Path root;
    private final List<Link> dials = new ArrayList<>();
    private final List<String> troubles = new ArrayList<>();
    private final CountDownLatch unclosed = new CountDownLatch(DIALS);
    private Consumer<Link> onOpen = link -> {};
    private long turn;

    ManyHandshakesTest(@TempDir Path root) {
        this.root = root;
    }

    @Test
    void itsTimersRunBetweenTheHandshakes() throws InterruptedException {
        Set<Long> turnsOfOpenings = new HashSet<>();
        onOpen = link -> {
            LockSupport.parkNanos(SLOW_HANDSHAKE_NS);
            turnsOfOpenings.add(turn);
            link.close();
        };

        dialUntilAllHaveClosed();

        assertThat(turnsOfOpenings).hasSizeGreaterThan(DIALS / 3);
    }

    @Test
    void dialsThatAreGivenUpWhileTheyWaitEndQuietly() throws InterruptedException {
        onOpen = link -> dials.forEach(Link::close);

        dialUntilAllHaveClosed();

        assertThat(troubles).isEmpty();
    }

    @Override
    public void onOpen(Link link) {
        onOpen.accept(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {}

    @Override
    public void onClosed(Link link) {
        unclosed.countDown();
    }

    private void dialUntilAllHaveClosed() throws InterruptedException {
        Venue venue = new TestVenue(root).read();
        Address address = venue.gateways().get(0).address();
        try (var gateway = new NettyLoop("gateway", 0, failure -> {});
                var client = new NettyLoop("client", 0, failure -> troubles.add(failure.toString()))) {
            gateway.secureWith(venue.credentials().ofNode("gateway").encryptingLoopback());
            gateway.start(started -> {
                gateway.sockets().listenForClients(address, channel -> {});
                return nowNs -> Long.MAX_VALUE;
            });
            Security trust = Security.ofClient(new VenueFolder(root).authorityCertificate());
            client.secureWith(trust.encryptingLoopback(), troubles::add);
            client.start(started -> {
                while (dials.size() < DIALS) {
                    dials.add(client.connect(address, 1, this));
                }
                return nowNs -> {
                    turn++;
                    return Long.MAX_VALUE;
                };
            });

            assertThat(unclosed.await(60, TimeUnit.SECONDS)).isTrue();
            Thread.sleep(300); // For the steps that still wait.
        }
    }
}
