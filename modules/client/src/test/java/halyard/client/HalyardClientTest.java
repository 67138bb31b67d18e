package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.clientprotocol.sbe.StatusCode;
import halyard.fakeruntime.FreePorts;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Over real sockets. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HalyardClientTest {
    private final NettyLoop loop = new NettyLoop("gateway", 0, cause -> {});
    private final ScriptedGateway gateway = new ScriptedGateway();
    private final Address address = FreePorts.one();
    private ClientBuilder builder;

    @BeforeEach
    void startGateway() {
        loop.start(started -> gateway.listen(started, address));
        builder = HalyardClient.builder()
                .gateway(Site.SOUTH, address.toString())
                .key(ScriptedGateway.KEY)
                .session(1)
                .silence(Duration.ofSeconds(20));
    }

    @AfterEach
    void stopGateway() {
        loop.close();
    }

    @Test
    void aReceiptCarriesItsFillsAndTheListenerHearsThemToo() {
        loop.execute(() -> gateway.onAttempt = attempt -> {
            gateway.ack(attempt, 1, false);
            gateway.fill(attempt.clientId(), 99, false, false);
        });
        var fills = new LinkedBlockingQueue<Execution>();
        var saved = new AtomicReference<>(Cursors.NONE);
        HalyardClient client = builder.onFill(fills::add).onSave(saved::set).connect();

        Receipt receipt = client.submit(order("a-1")).join();
        client.close();

        assertThat(receipt.outcome()).isEqualTo(Outcome.TRADED);
        assertThat(receipt.symbol()).isEqualTo("AAA");
        assertThat(receipt.fills())
                .containsExactlyElementsOf(fills)
                .map(Execution::price)
                .containsExactly(99L);
        assertThat(saved).hasValueMatching(cursors -> cursors.shards().get(0).number() == 2);
    }

    @Test
    void aMissedFillIsHeardOnlyOnceTheProgramHasItsClient() throws Exception {
        replayAFillAtLogon();
        var client = new CompletableFuture<HalyardClient>();
        var heardWith = new CompletableFuture<HalyardClient>();
        builder.onFill(fill -> heardWith.complete(client.getNow(null)));

        client.complete(builder.connect());

        assertThat(heardWith.get(20, TimeUnit.SECONDS)).isSameAs(client.join());
        client.join().close();
    }

    @Test
    void aProgramCanBeGivenItsClientBeforeTheLogon() {
        replayAFillAtLogon();
        var kept = new CompletableFuture<HalyardClient>();
        var heardWith = new CompletableFuture<HalyardClient>();
        builder.onFill(fill -> heardWith.complete(kept.getNow(null)));

        try (HalyardClient client = builder.connect(kept::complete)) {
            assertThat(heardWith.join()).isSameAs(client);
        }
    }

    @Test
    void cursorsAreSavedBeforeTheFirstOrderAndBeforeEachReceipt() {
        loop.execute(() -> gateway.onAttempt = gateway::ack);
        var saved = new AtomicReference<>(Cursors.NONE);
        try (HalyardClient client = builder.onSave(saved::set).connect()) {
            assertThat(saved).hasValueMatching(cursors -> cursors.shards().size() == 2);

            Cursors atReceipt = client.submit(order("a-1"))
                    .thenApply(receipt -> saved.get())
                    .join();

            assertThat(atReceipt.shards().get(0).seen()).isOne();
        }
    }

    /** Cursors that a program took at times of its own choosing could skip fills, or hide a cut. */
    @Test
    void onlyASavePointGivesAProgramItsReportCursors() {
        assertThat(HalyardClient.class.getMethods())
                .filteredOn(method -> method.getReturnType() == Cursors.class)
                .extracting(method -> method.getName())
                .containsExactly("feedCursors");
    }

    @Test
    void aReceiptThatWaitedForABarrierIsSavedAndHandedOver() {
        loop.execute(() -> {
            gateway.passesBarriers = false;
            gateway.namesRequests = false;
            gateway.onAttempt = gateway::ack;
        });
        builder.onSave(cursors -> {
            if (cursors.shards().get(0).number() == 1) {
                loop.execute(() -> {
                    gateway.passesBarriers = true;
                    gateway.passBarrier(0);
                });
            }
        });
        try (HalyardClient client = builder.patience(Duration.ofSeconds(60)).connect()) {
            assertThat(client.resubmit(order("a-1")).join().repeat()).isFalse();
        }
    }

    @Test
    void aLogonThatAShardHoldsUpFailsWithItsNameUnlessTheClientStartsLate() {
        loop.execute(() -> {
            gateway.awayShard = "shard 1 gives no position";
            gateway.guarded[0] = true;
        });
        builder.gateway(Site.WEST, FreePorts.one().toString());
        assertThatThrownBy(builder.connectTimeout(Duration.ofSeconds(2))::connect)
                .hasMessageContaining("shard 1 gives no position");

        try (HalyardClient client =
                builder.connectTimeout(Duration.ofSeconds(20)).startsLate().connect()) {
            assertThat(client.guardedShards()).containsExactly(client.listing().shardOf("CCC"));
        }
    }

    @Test
    void noCursorIsSavedPastABustThatNobodyHears() {
        loop.execute(() -> gateway.onAttempt = attempt -> {
            gateway.bust();
            gateway.ack(attempt);
        });
        var saved = new AtomicReference<>(Cursors.NONE);
        try (HalyardClient client = builder.onSave(saved::set).connect()) {
            assertThat(failureOf(client.submit(order("a-1"))).reason()).contains("onBust");
        }

        assertThat(saved).hasValueMatching(cursors -> cursors.shards().get(0).number() == 0);
    }

    @Test
    void withoutSavesSuchABustIsToldAndTheClientGoesOn() {
        loop.execute(() -> gateway.onAttempt = attempt -> {
            gateway.bust();
            gateway.ack(attempt);
        });
        var notices = new LinkedBlockingQueue<String>();
        try (HalyardClient client = builder.onNotice(notices::add).connect()) {
            client.submit(order("a-1")).join();
        }

        assertThat(notices).anyMatch(line -> line.contains("no onBust"));
    }

    @Test
    void aListenerThatCouldHearNothingIsRefused() {
        assertThatThrownBy(builder.session(0).onFill(fill -> {})::connect).hasMessageContaining("only a session");
    }

    @Test
    void aRepeatWhoseFillsComeAfterASaveGetsItsReceipt() throws Exception {
        var hasAcked = new AtomicBoolean();
        loop.execute(() -> gateway.onAttempt = attempt -> {
            gateway.ack(attempt, 1, false);
            gateway.fill("a-1", 99, false, false);
            gateway.onAttempt = again -> {
                hasAcked.set(true);
                gateway.ack(again, 1, true);
            };
        });
        builder.onSave(cursors -> {
            if (hasAcked.getAndSet(false)) {
                loop.execute(() -> gateway.fill("a-1", 99, false, true));
            }
        });
        try (HalyardClient client = builder.connect()) {
            client.submit(order("a-1")).join();

            Receipt again = client.resubmit(order("a-1")).get(5, TimeUnit.SECONDS);

            assertThat(again.fills()).hasSize(1);
        }
    }

    @Test
    void pingsGoOutAmongSlowListeners() {
        var heard = new AtomicInteger();
        var heardAtPing = new CompletableFuture<Integer>();
        loop.execute(() -> gateway.onAttempt = attempt -> {
            gateway.ack(attempt);
            IntStream.range(0, 10).forEach(i -> gateway.fill("resting", 99, true, false));
            gateway.onPing = () -> heardAtPing.complete(heard.get());
        });
        builder.onFill(fill -> {
            heardAtPing.copy().completeOnTimeout(0, 300, TimeUnit.MILLISECONDS).join();
            heard.incrementAndGet();
        });
        try (HalyardClient client = builder.connect()) {
            client.submit(order("a-1")).join();

            assertThat(heardAtPing.join()).isLessThan(10);
        }
    }

    @Test
    void aListenerThatThrowsInAGroupStopsOnlyItsSession() {
        var refusal = new CompletableFuture<String>();
        var faulty = new ClientListener() {
            @Override
            public void onConnected(GatewayAddress at, Listing listing) {
                throw new IllegalStateException("a planted bug");
            }

            @Override
            public void onRefused(String reason) {
                refusal.complete(reason);
            }
        };
        var connected = new CompletableFuture<GatewayAddress>();
        var sound = new ClientListener() {
            @Override
            public void onConnected(GatewayAddress at, Listing listing) {
                connected.complete(at);
            }
        };
        var gateways = List.of(new GatewayAddress(Site.SOUTH, address));
        var group = new ClientGroup();
        try (var shared = new NettyLoop("group", 0, refusal::completeExceptionally)) {
            shared.start(started -> group);
            shared.execute(() -> group.add(
                    new ClientCore(shared, ClientSettings.of(gateways, Site.SOUTH, ScriptedGateway.KEY, 1), faulty)));
            assertThat(refusal.join()).contains("a planted bug");

            shared.execute(() -> group.add(
                    new ClientCore(shared, ClientSettings.of(gateways, Site.SOUTH, ScriptedGateway.KEY, 2), sound)));
            assertThat(connected.join()).isEqualTo(gateways.get(0));
        }
    }

    @Test
    void feedCursorsCoverASnapshotOnlyAtItsLastSymbol() throws InterruptedException {
        loop.execute(() -> gateway.onSubscribed = () -> gateway.snapshot(9, true, true));
        BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        try (HalyardClient client = builder.connect()) {
            client.subscribe(List.of("AAA", "CCC"), new MarketListener() {
                @Override
                public void onSnapshot(String symbol, BookSnapshot book) {
                    heard.add(symbol + " " + client.feedCursors().shards());
                }

                @Override
                public void onUpdate(MarketUpdate update) {}
            });

            assertThat(List.of(heard.take(), heard.take())).containsExactly("AAA []", "CCC [0:9:0:0:9]");
        }
    }

    @Test
    void aRefusedSubscriptionLeavesTheClientTrading() {
        loop.execute(() -> {
            gateway.onSubscribed = () -> gateway.invalid(gateway.subscribeRequest, "a lost cursor");
            gateway.onAttempt = gateway::ack;
        });
        var notices = new LinkedBlockingQueue<String>();
        try (HalyardClient client = builder.onNotice(notices::add).connect()) {
            client.subscribe(List.of(), update -> {});

            assertThat(client.submit(order("a-1")).join().clientId()).isEqualTo("a-1");
            assertThat(notices).contains("the subscription was refused: a lost cursor");
        }
    }

    @Test
    void aSymbolIsNotCalledUnlistedWhileAShardHasNeverBeenReached() {
        loop.execute(() -> gateway.reachable[1] = false);
        try (HalyardClient client = builder.connect()) {
            assertThat(failureOf(client.submit(Request.cancel(1, "ZZZ", "c", "a")))
                            .kind())
                    .isEqualTo(Failure.Kind.REJECTED);
            assertThat(failureOf(client.orderStatus(1, "ZZZ", "a")).kind()).isEqualTo(Failure.Kind.REJECTED);
            assertThat(failureOf(client.openOrders(1, "ZZZ")).kind()).isEqualTo(Failure.Kind.REJECTED);
            assertThatThrownBy(() -> client.subscribe(List.of("ZZZ"), update -> {}))
                    .isInstanceOf(HalyardException.class);
        }
    }

    private void replayAFillAtLogon() {
        loop.execute(() -> gateway.onLogon = () -> {
            gateway.positions[0] = 1;
            gateway.fill("resting", 99, true, false);
        });
    }

    @Test
    void manyThreadsMaySubmitAtOnce() {
        loop.execute(() -> gateway.onAttempt = gateway::ack);
        try (HalyardClient client = builder.patience(Duration.ofSeconds(20)).connect()) {
            List<CompletableFuture<Receipt>> receipts = IntStream.range(0, 20_000)
                    .parallel()
                    .mapToObj(i -> client.submit(order("a-" + i)))
                    .toList();

            for (int i = 0; i < receipts.size(); i++) {
                assertThat(receipts.get(i).join().clientId()).isEqualTo("a-" + i);
            }
        }
    }

    @Test
    void threadsThatContendKeepNoneOfThemWaiting() {
        loop.execute(() -> gateway.onAttempt = gateway::ack);
        ExecutorService threads = Executors.newFixedThreadPool(8);
        try (HalyardClient client = builder.connect()) {
            // Few at a time, so that only a stall makes them late, and not the backlog of a slow machine.
            List<CompletableFuture<Duration>> waits = IntStream.range(0, 400)
                    .mapToObj(batch -> CompletableFuture.supplyAsync(() -> timeOfFifty(client, batch), threads))
                    .toList();

            waits.forEach(wait -> assertThat(wait.join()).isLessThan(Duration.ofSeconds(2)));
        } finally {
            threads.shutdownNow();
        }
    }

    private static Duration timeOfFifty(HalyardClient client, int batch) {
        long startNs = System.nanoTime();
        IntStream.range(0, 50)
                .mapToObj(i -> client.submit(order(batch + "-" + i)))
                .toList()
                .forEach(CompletableFuture::join);
        return Duration.ofNanos(System.nanoTime() - startNs);
    }

    @Test
    void queriesAndTheFeedSpeakInSymbols() throws InterruptedException {
        loop.execute(() -> {
            gateway.onQuery = request -> gateway.status(request, StatusCode.OPEN);
            gateway.onSubscribed = () -> {
                gateway.snapshot(9, true, true, new long[] {1, 1, -100});
                gateway.update(10, 1, 6, true, 1);
            };
        });
        BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
        try (HalyardClient client = builder.connect()) {
            client.subscribe(List.of("AAA", "CCC"), new MarketListener() {
                @Override
                public void onSnapshot(String symbol, BookSnapshot book) {
                    heard.add(symbol + " has " + book.asks().size());
                }

                @Override
                public void onUpdate(MarketUpdate update) {
                    heard.add(update);
                }
            });

            assertThat(client.orderStatus(1, "AAA", "a-1").join().status()).isEqualTo(OrderStatus.OPEN);
            var trade = new MarketUpdate.Event(FeedEventKind.TRADE, 1, Side.SELL, 2, 100);
            assertThat(List.of(heard.take(), heard.take(), heard.take()))
                    .containsExactly("AAA has 1", "CCC has 0", new MarketUpdate("AAA", 3, 6, 1, List.of(trade)));
        }
    }

    @Test
    void aFullWindowAndAClosedClientRefuseAtOnce() {
        var sent = new CompletableFuture<Object>();
        loop.execute(() -> gateway.onAttempt = sent::complete);
        HalyardClient client = builder.window(1).connect();
        CompletableFuture<Receipt> unanswered = client.submit(order("a-1"));
        sent.join();

        assertThat(failureOf(client.submit(order("a-2"))).reason()).contains("window of 1 is full");
        client.close();

        assertThat(failureOf(unanswered).kind()).isEqualTo(Failure.Kind.UNKNOWN);
        assertThat(failureOf(client.submit(order("a-3"))).reason()).isEqualTo("the client is closed");
        assertThatThrownBy(() -> client.subscribe(List.of(), update -> {})).hasMessage("the client is closed");
    }

    @Test
    void aListenerThatThrowsStopsTheClientAndNoFutureHangs() {
        loop.execute(() -> gateway.onAttempt = attempt -> gateway.fill("resting", 99, true, false));
        try (HalyardClient client = builder.onFill(fill -> {
                    throw new IllegalStateException("a planted bug");
                })
                .connect()) {
            Failure failure = failureOf(client.submit(order("a-1")));

            assertThat(failure.kind()).isEqualTo(Failure.Kind.UNKNOWN);
            assertThat(failure.reason()).contains("a planted bug");
        }
    }

    @Test
    void mistakesGetClearErrors() {
        try (HalyardClient client = builder.connect()) {
            assertThatThrownBy(() -> client.submit(Request.cancel(1, "ZZZ", "c", "a")))
                    .hasMessageContaining("'ZZZ'");
            assertThatThrownBy(() -> client.submit(order("x".repeat(37)))).hasMessageContaining("1 to 36");
            assertThatThrownBy(() -> Request.limit(1, "AAA", "a", Side.BUY, 1, 0))
                    .hasMessageContaining("price");
        }
        assertThatThrownBy(builder.key("wrong")::connect).hasMessageContaining("no firm has this key");
        loop.close();
        assertThatThrownBy(builder.connectTimeout(Duration.ofMillis(300))::connect)
                .hasMessageContaining("no gateway accepted");
        assertThatThrownBy(HalyardClient.builder()::connect).hasMessageContaining("at least one gateway");
    }

    private static Request order(String clientId) {
        return Request.limit(1, "AAA", clientId, Side.BUY, 5, 100);
    }

    private static Failure failureOf(CompletableFuture<?> future) {
        return ((HalyardException) future.handle((answer, failure) -> failure).join()).failure();
    }
}
