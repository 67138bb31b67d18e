package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.Host;
import halyard.adapter.TextCore;
import halyard.gateway.base.Meters;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstRequestTest extends VenueTest {
    @ParameterizedTest
    @ValueSource(strings = {"/v1/depth?instrument=I3", "/v1/trades?instrument=I3", "/v1/fills", "/v1/orders"})
    void aFirstQueryIsAnswered(String query) {
        assertThat(new Caller(venue.newServerOnThisFile(Site.SOUTH), "key-1")
                        .get(query)
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aGatewayThatHasHeardNoShardAsksACallerToTryAgain() throws IOException {
        venue.freeze(Site.values());
        Address started = venue.newServerOnThisFile(Site.SOUTH);
        try {
            for (int connections = 0; connections < 2; connections++) {
                try (var socket = new RawSocket(started)) {
                    assertThat(socket.write(RawSocket.get("/v1/venue")).response())
                            .startsWith("HTTP/1.1 503");
                }
            }
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }

    @Test
    void aPauseOfTheGatewayItselfDoesNotEndTheWaitForThePrimaries() {
        var ready = new CompletableFuture<Boolean>();
        var host = new Host("fresh", Site.NORTH, venue.watch, ready::completeExceptionally);
        try (var loop = new NettyLoop("fresh", 0, ready::completeExceptionally)) {
            loop.mute();
            loop.start(on -> {
                var text = new TextCore(host, host.newThread(loop), new Meters());
                text.awaitStart(false, () -> ready.complete(text.core.directory.isInTouchWithAll()));
                new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, 1100, TimeUnit.MILLISECONDS)
                        .join();
                return nowNs -> Math.min(text.core.work(nowNs), text.work(nowNs));
            });

            assertThat(ready.join()).isTrue();
        }
    }
}
