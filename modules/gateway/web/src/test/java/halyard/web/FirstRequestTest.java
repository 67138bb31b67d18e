package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.Host;
import halyard.adapter.OnDemandCore;
import halyard.gateway.core.Meters;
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
        assertThat(new Caller(venue.newServer(Site.SOUTH), "key-1").get(query).status())
                .isEqualTo(200);
    }

    @Test
    void aGatewayThatHasHeardNoShardAsksACallerToTryAgain() throws IOException {
        Address started = venue.newServerOnThisFile(Site.SOUTH);
        venue.freeze(Site.values());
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
    void aLogonWithAGracePeriodDoesNotWaitAsLongForShardsThatAreAway() {
        Address idle = venue.newServer(Site.SOUTH);
        venue.freeze(Site.values());
        try (var plain = new Stream(idle);
                var guarded = new Stream(idle)) {
            plain.send("{'type':'logon','key':'key-1','session':1}");
            guarded.send("{'type':'logon','key':'key-1','session':2,'cancel_on_disconnect_ms':1000}");

            assertThat(acceptedNs(guarded)).isLessThan(acceptedNs(plain));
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
                var cores = new OnDemandCore(host, new Meters(), loop);
                cores.use(core -> ready.complete(core.knowsAllListings()));
                new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, 400, TimeUnit.MILLISECONDS)
                        .join();
                return cores;
            });

            assertThat(ready.join()).isTrue();
        }
    }

    private static long acceptedNs(Stream stream) {
        return stream.await(message -> message.path("type").asText().equals("logon_accepted"))
                .get("clock_ns")
                .asLong();
    }
}
