package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.clientprotocol.sbe.StatusCode;
import halyard.fakeruntime.FreePorts;
import halyard.orders.OrderStatus;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** NEW has been listed, but the gateway tells of it only once it is asked for a fresh listing. Over real sockets. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NewSymbolTest {
    private final NettyLoop loop = new NettyLoop("gateway", 0, cause -> {});
    private final ScriptedGateway gateway = new ScriptedGateway();
    private final Address address = FreePorts.one();
    private final CompletableFuture<Runnable> listenersTask = new CompletableFuture<>();
    private final CompletableFuture<Boolean> subscribed = new CompletableFuture<>();
    private ClientBuilder builder;

    @BeforeEach
    void startGateway() {
        gateway.onAttempt = gateway::ack;
        gateway.onQuery = request -> gateway.status(request, StatusCode.OPEN);
        gateway.onSubscribed = () -> subscribed.complete(true);
        gateway.onListingRequest = request -> {
            if (!gateway.symbols.containsKey(4)) {
                gateway.list(4, "NEW");
            }
            gateway.completeListing(request);
        };
        loop.start(started -> gateway.listen(started, address));
        builder = HalyardClient.builder()
                .gateway(Site.SOUTH, address.toString())
                .key(ScriptedGateway.KEY)
                .session(1)
                .silence(Duration.ofSeconds(20))
                .patience(Duration.ofSeconds(50))
                .onFill(fill -> listenersTask.join().run());
    }

    @AfterEach
    void stopGateway() {
        loop.close();
    }

    @Test
    void itsOrderKeepsItsPlace() {
        try (HalyardClient client = builder.connect()) {
            var first = client.submit(order("NEW", "first"));
            client.submit(order("BBB", "second")).join();

            assertThat(first.join().symbol()).isEqualTo("NEW");
            assertThat(onGateway(gateway::attemptedIds)).containsExactly("first", "second");
        }
    }

    @Test
    void itCanBeQuoted() {
        try (HalyardClient client = builder.connect()) {
            client.quote(1, "q", List.of(new Quote("AAA", 1, 99, 1, 101), new Quote("NEW", 1, 99, 1, 101)));
            client.submit(order("AAA", "later")).join();

            assertThat(onGateway(() -> gateway.quoteCounts.stream().reduce(0, Integer::sum)))
                    .isEqualTo(2);
        }
    }

    @Test
    void itCanBeQueried() {
        try (HalyardClient client = builder.connect()) {
            assertThat(client.orderStatus(1, "NEW", "a").join().status()).isEqualTo(OrderStatus.OPEN);
        }
    }

    @Test
    void itCanBeSubscribedTo() {
        try (HalyardClient client = builder.connect()) {
            client.subscribe(List.of("NEW"), update -> {});

            assertThat(subscribed.join()).isTrue();
        }
    }

    @Test
    void aFreshListingHasIt() {
        try (HalyardClient client = builder.connect()) {
            assertThat(client.freshListing().join().instrumentOf("NEW")).isEqualTo(4);
        }
    }

    @Test
    void aTypoStillThrows() {
        try (HalyardClient client = builder.connect()) {
            assertThatThrownBy(() -> client.submit(order("NWE", "a")))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessage("there is no instrument 'NWE'");
        }
    }

    @Test
    void whileAShardIsAwayNothingIsDeniedButWhatTurnsUpIsUsed() {
        try (HalyardClient client = builder.connect()) {
            onGateway(() -> gateway.reachable[0] = false);

            assertThat(client.submit(order("NEW", "a")).join().symbol()).isEqualTo("NEW");
            assertThat(kindOf(client.submit(order("NWE", "b")))).isEqualTo(Failure.Kind.REJECTED);
        }
    }

    @Test
    void aBrokenConnectionEndsTheWait() {
        gateway.onListingRequest = request -> gateway.drop();
        try (HalyardClient client = builder.patience(Duration.ofMinutes(10)).connect()) {
            assertThat(kindOf(client.submit(order("NEW", "a")))).isEqualTo(Failure.Kind.REJECTED);
        }
    }

    @Test
    void aCallerWhoHoldsUpTheClientsThreadIsNotDeadlocked() {
        var release = new CompletableFuture<Boolean>();
        var isHeld = new CompletableFuture<Boolean>();
        try (HalyardClient client = builder.patience(Duration.ofMillis(200)).connect()) {
            runInListener(() -> {
                isHeld.complete(true);
                release.join();
            });
            isHeld.join();

            Failure.Kind kind = kindOf(client.submit(order("NEW", "a")));
            release.complete(true);

            assertThat(kind).isEqualTo(Failure.Kind.REJECTED);
        }
    }

    @Test
    void aListenerIsToldToTryAgainOrOfItsTypo() {
        try (HalyardClient client = builder.connect()) {
            var calls = inListener(() -> List.of(client.submit(order("NEW", "a")), client.submit(order("NWE", "b"))));

            assertThat(calls).map(NewSymbolTest::kindOf).containsExactly(Failure.Kind.REJECTED, Failure.Kind.INVALID);
            assertThat(client.submit(order("NEW", "a")).join().symbol()).isEqualTo("NEW");
            assertThat(onGateway(gateway::attemptedIds)).containsExactly("a");
        }
    }

    @Test
    void aListenersSubscriptionStartsOnceTheSymbolIsKnown() {
        try (HalyardClient client = builder.connect()) {
            var unused = inListener(() -> subscribe(client, "NEW"));

            assertThat(subscribed.join()).isTrue();
        }
    }

    @Test
    void aListenersMistypedSubscriptionIsRefused() {
        try (HalyardClient client = builder.connect()) {
            assertThat(inListener(() -> subscribe(client, "NWE")).join()).isEqualTo("there is no instrument 'NWE'");
        }
    }

    @Test
    void aSubscriptionThatWaitsUndoesNoLaterCall() {
        try (HalyardClient client = builder.connect()) {
            inListener(() -> {
                        var unused = subscribe(client, "NEW");
                        client.unsubscribe();
                        return client.freshListing();
                    })
                    .join();
            client.submit(order("AAA", "later")).join();

            assertThat(subscribed).isNotDone();
        }
    }

    /** Gives the reason of a refusal. */
    private static CompletableFuture<String> subscribe(HalyardClient client, String symbol) {
        var refusal = new CompletableFuture<String>();
        client.subscribe(List.of(symbol), new MarketListener() {
            @Override
            public void onUpdate(MarketUpdate update) {}

            @Override
            public void onRefused(String reason) {
                refusal.complete(reason);
            }
        });
        return refusal;
    }

    private <T> T inListener(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, this::runInListener).join();
    }

    private void runInListener(Runnable task) {
        listenersTask.complete(task);
        loop.execute(() -> {
            gateway.positions[0] = 1;
            gateway.fill("resting", 99, true, false);
        });
    }

    private <T> T onGateway(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute).join();
    }

    private static Request order(String symbol, String id) {
        return Request.limit(1, symbol, id, Side.BUY, 1, 100);
    }

    private static Failure.Kind kindOf(CompletableFuture<?> call) {
        return call.handle((answer, thrown) ->
                        ((HalyardException) thrown).failure().kind())
                .join();
    }
}
