package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowReaderTest {
    private static final int FRAME_BYTES = 30_000;

    @Test
    void littleOfWhatAClientHasNotReadHidesInTheSocket() throws Exception {
        assumeTrue(Transport.best() == Transport.EPOLL);
        try (var test = new TestLoop(Transport.best(), 0);
                var client = new Socket()) {
            var accepted = new CompletableFuture<Link>();
            test.loop.start(started -> {
                started.listenForClients(test.address, 100, link -> {
                    accepted.complete(link);
                    return test;
                });
                return TestLoop.IDLE;
            });
            client.setReceiveBufferSize(32 << 10);
            client.connect(new InetSocketAddress(test.address.host(), test.address.port()));
            Link link = accepted.get(20, TimeUnit.SECONDS);

            int taken = test.call(() -> {
                int frames = 0;
                for (; link.backlog() == 0; frames++) {
                    TestLoop.send(link, "x".repeat(FRAME_BYTES));
                    link.flush();
                }
                return frames * FRAME_BYTES;
            });

            assertThat(taken).isLessThan(300_000);
        }
    }
}
