package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.Host;
import halyard.adapter.OnDemandCore;
import halyard.orders.Site;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FirstRequestTest extends VenueTest {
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
