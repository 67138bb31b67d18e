package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import halyard.adapter.Host;
import halyard.adapter.OnDemandCore;
import halyard.orders.Site;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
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
    void theRehearsalRunsToItsEnd() {
        assertThatCode(new WebAdapter()::rehearse).doesNotThrowAnyException();
    }

    @Test
    void aPauseOfTheGatewayItselfDoesNotEndTheWaitForThePrimaries() {
        var ready = new CompletableFuture<Boolean>();
        var host = new Host("fresh", Site.NORTH, venue.watch, ready::completeExceptionally);
        try (var loop = new NettyLoop("fresh", 0, ready::completeExceptionally)) {
            loop.mute();
            loop.start(on -> {
                var cores = new OnDemandCore(host, Service.HTTP, loop);
                cores.use(core -> ready.complete(core.knowsAllListings()));
                new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, 400, TimeUnit.MILLISECONDS)
                        .join();
                return cores;
            });

            assertThat(ready.join()).isTrue();
        }
    }
}
