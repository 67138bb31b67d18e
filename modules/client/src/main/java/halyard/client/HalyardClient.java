package halyard.client;

import halyard.orders.AccountRisk;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.MassQuote;
import halyard.orders.RejectCause;
import halyard.orders.RiskChange;
import halyard.orders.StepKind;
import halyard.runtime.NettyLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A session with a Halyard venue that lives through the loss of gateways and sites. Safe for many threads.
 *
 * <p>Listeners run and futures complete on the client's own thread, so they must not block. A listener that throws stops
 * the client. A future that ends without an answer fails with {@link HalyardException}.
 *
 * <p>A call that names a symbol which {@link #listing} lacks waits for a {@link #freshListing}, and throws {@link
 * IllegalArgumentException} if that lacks it too. On the client's own thread it fails instead, as invalid or as worth another try.
 */
public final class HalyardClient implements AutoCloseable {
    private static final long CURSOR_WAIT_NS = 1_000_000_000;

    private final ClientSettings settings;
    private final @Nullable Consumer<Execution> onFill;
    private final Consumer<Cancellation> onCancel;
    private final Consumer<Restatement> onRestated;
    private final Consumer<Bust> onBust;
    private final Consumer<String> onNotice;
    private final Consumer<HistoryChange> onHistoryChanged;
    private final @Nullable Consumer<Cursors> onSave;
    /** A program that acted on a receipt before the save might restart from cursors that hide its loss. */
    private final ArrayDeque<Runnable> unsavedReceipts = new ArrayDeque<>();

    private final Consumer<Receipt> onKept;
    private final NettyLoop loop;
    private final ClientCore core;
    private final SymbolLookup lookup;
    private final Failure windowFull;
    private final CompletableFuture<Boolean> loggedOn = new CompletableFuture<>();
    private final Handover handover = new Handover();
    private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicLong lastTag = new AtomicLong();
    private volatile @Nullable Listing listing;
    private boolean hasStarted;
    /** Counts changes of subscription, so that one that had to wait undoes no later one. */
    private long feedTurn;

    private @Nullable MarketFeed feed;
    private volatile @Nullable Thread thread;
    private volatile @Nullable Failure stopped;

    HalyardClient(ClientSettings settings, ClientBuilder builder) {
        this.settings = settings;
        onFill = builder.onFill;
        onCancel = Objects.requireNonNullElse(builder.onCancel, cancellation -> {});
        onRestated =
                Objects.requireNonNullElse(builder.onRestated, restatement -> warnUnheard("onRestated", restatement));
        onBust = Objects.requireNonNullElse(builder.onBust, this::onUnheardBust);
        onNotice = builder.onNotice;
        onHistoryChanged = Objects.requireNonNullElse(builder.onHistoryChanged, change -> {});
        onSave = builder.onSave;
        onKept = Objects.requireNonNullElse(builder.onKept, receipt -> {});
        windowFull = new Failure(
                Failure.Kind.REJECTED,
                RejectCause.OVERLOAD,
                "the client's window of " + settings.window() + " is full");
        loop = new NettyLoop("halyard-client-" + settings.session(), 0, this::onCrash);
        loop.secureWith(builder.security, builder::onFailedHandshake);
        core = new ClientCore(loop, settings, new Events());
        lookup = new SymbolLookup(settings, this::listing, this::freshListing, this::isOnOwnThread);
        if (builder.sharesSession) {
            core.shareSession();
        }
        if (builder.startsLate) {
            core.startLate();
        }
        if (builder.graceMs != 0) {
            core.cancelOnDisconnect(builder.graceMs);
        }
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /**
     * Sends an action whose ID is new, without waiting for earlier ones. Actions from one thread leave in their order.
     *
     * @throws IllegalArgumentException if the request is malformed or its symbol isn't listed
     */
    public CompletableFuture<Receipt> submit(Request request) {
        return submit(request, false);
    }

    /** Like {@link #submit}, for an ID that may have been used before: after a restart, or an unknown fate. */
    public CompletableFuture<Receipt> resubmit(Request request) {
        return submit(request, true);
    }

    /**
     * Sets an account's quotes in up to 100 instruments, under one new ID. Each entry succeeds or fails by itself.
     *
     * @throws IllegalArgumentException if any entry is malformed, or a symbol comes twice. Then none is sent.
     */
    public List<CompletableFuture<QuoteReceipt>> quote(int account, String clientId, List<Quote> quotes) {
        return quoteAll(account, clientId, quotes, false);
    }

    /** Like {@link #quote}, for an ID that may have been used before. */
    public List<CompletableFuture<QuoteReceipt>> resubmitQuotes(int account, String clientId, List<Quote> quotes) {
        return quoteAll(account, clientId, quotes, true);
    }

    /**
     * Cancels resting orders of the firm. It covers those sequenced before it, so wait for it before sending orders that
     * must stay. Sending it again with the same ID gives its first outcome.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    public CompletableFuture<MassCancelResult> massCancel(MassCancel cancel) {
        ClientCore.requireSendable(cancel);
        int limit = Submissions.limitFor(ActionKind.CANCEL, settings.window()) + 1;
        return call(limit, (Call<MassCancelResult> call) -> core.massCancel(cancel, call));
    }

    /**
     * Changes the firm's risk limits, blocks or protection. The answer is false if this ID had made the same change before, so that nothing was
     * changed now. Wait for it before changing the same thing again.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    public CompletableFuture<Boolean> changeRisk(String clientId, RiskChange change) {
        ClientId id = ClientId.of(clientId);
        String problem = change.problem();
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return call(
                Submissions.limitFor(ActionKind.CANCEL, settings.window()) + 1,
                (Call<Boolean> call) -> core.changeRisk(id, change, call));
    }

    /** An account's use of an instrument, with the limits, blocks and protection in force. */
    public CompletableFuture<AccountRisk> risk(int account, String symbol) {
        CompletableFuture<AccountRisk> refusal = lookup.refusalOf(symbol);
        if (refusal != null) {
            return refusal;
        }
        int instrument = listing().instrumentOf(symbol);
        return call(settings.window(), (Call<AccountRisk> call) -> core.risk(account, instrument, call));
    }

    /** What has become of the order whose new had this ID. */
    public CompletableFuture<OrderState> orderStatus(int account, String symbol, String clientId) {
        CompletableFuture<OrderState> refusal = lookup.refusalOf(symbol);
        if (refusal != null) {
            return refusal;
        }
        int instrument = listing().instrumentOf(symbol);
        ClientId id = ClientId.of(clientId);
        return call(settings.window(), (Call<OrderState> call) -> core.orderStatus(account, instrument, id, call));
    }

    /** All of the firm's open orders. */
    public CompletableFuture<List<RestingOrder>> openOrders() {
        return openOrders(0, 0);
    }

    public CompletableFuture<List<RestingOrder>> openOrders(int account) {
        return openOrders(account, 0);
    }

    public CompletableFuture<List<RestingOrder>> openOrders(int account, String symbol) {
        CompletableFuture<List<RestingOrder>> refusal = lookup.refusalOf(symbol);
        return refusal != null ? refusal : openOrders(account, listing().instrumentOf(symbol));
    }

    /** Starts the feed with a snapshot, in place of any earlier subscription. No symbols means all. */
    public void subscribe(List<String> symbols, MarketListener listener) {
        subscribe(symbols, Cursors.NONE, listener);
    }

    /** Resumes the feed of the same symbols where {@link #feedCursors} left off. */
    public void subscribe(List<String> symbols, Cursors from, MarketListener listener) {
        Objects.requireNonNull(listener);
        if (!lookup.knows(symbols)) {
            if (isOnOwnThread()) {
                subscribeOnceListed(new ArrayList<>(symbols), from, listener);
                return;
            }
            lookup.await(symbols).ifPresent(failure -> {
                throw new HalyardException(failure);
            });
        }
        var subscription = new Subscription(
                symbols.stream().map(listing()::instrumentOf).distinct().toList(), true, from);
        tell(() -> {
            feedTurn++;
            feed = new MarketFeed(this::listing, subscription, listener, onNotice);
            core.subscribe(subscription, feed);
        });
    }

    public void unsubscribe() {
        tell(() -> {
            feedTurn++;
            core.unsubscribe();
        });
    }

    /**
     * The shards that have confirmed this connection's cancel-on-disconnect. Each order arms it on its own shard anyway, so only
     * orders from before this client can be without it. See {@link Listing#shardOf}.
     */
    public Set<Integer> guardedShards() {
        return ask(() -> IntStream.range(0, listing().shardCount())
                .filter(core::isGuarded)
                .boxed()
                .collect(Collectors.toUnmodifiableSet()));
    }

    /** In a listener, they cover what it is hearing, but a shard's snapshot only from its last symbol on. */
    public Cursors feedCursors() {
        return ask(() -> feed == null ? Cursors.NONE : feed.delivered(core.feedCursors()));
    }

    /** The gateway in use, or none while the client looks for one. */
    public Optional<GatewayAddress> gateway() {
        return ask(() -> Optional.ofNullable(core.gateway()));
    }

    /** What gateways have told so far, which may lack a symbol that has just been listed. */
    public Listing listing() {
        return Objects.requireNonNull(listing);
    }

    /** A listing that has all that was listed before this call. It is rejected while a shard is out of reach. */
    public CompletableFuture<Listing> freshListing() {
        return call(
                Submissions.limitFor(ActionKind.CANCEL, settings.window()),
                (Call<Listing> call) -> core.freshListing(call));
    }

    /** Disconnects and fails whatever is outstanding, as unknown if it was sent. Orders stay, but for cancel-on-disconnect. */
    @Override
    public void close() {
        handover.onUsed();
        stop(Failure.CLOSED);
    }

    /** {@code known} says that the program has this client already. */
    void start(Duration timeout, boolean known) {
        loop.start(started -> {
            thread = Thread.currentThread();
            return this::work;
        });
        if (!loggedOn.completeOnTimeout(false, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
                .join()) {
            handover.onFailed();
            String problem = "no gateway accepted the logon in time (" + ask(core::lastProblem) + ")";
            stop(new Failure(Failure.Kind.REJECTED, RejectCause.UNREACHABLE, problem));
        }
        // Orders for a shard are rejected until its cursor has come. One that is down must not hold up the rest.
        handover.awaitOffer(CURSOR_WAIT_NS);
        Failure reason = stopped;
        if (reason != null) {
            throw new HalyardException(reason);
        }
        if (known) {
            handover.onUsed();
        } else {
            handover.onReturning();
        }
    }

    private long work(long nowNs) {
        if (!hasStarted && core.hasStarted()) {
            hasStarted = true;
            handover.offer();
        }
        return core.work(nowNs);
    }

    private CompletableFuture<Receipt> submit(Request request, boolean reused) {
        requireSession();
        long submittedNs = loop.nanoTime();
        CompletableFuture<Receipt> refusal = lookup.refusalOf(request.symbol());
        return refusal != null ? refusal : send(request.toAction(listing()), reused, submittedNs);
    }

    private List<CompletableFuture<QuoteReceipt>> quoteAll(
            int account, String clientId, List<Quote> quotes, boolean reused) {
        requireSession();
        long submittedNs = loop.nanoTime();
        CompletableFuture<QuoteReceipt> refusal =
                lookup.refusalOf(quotes.stream().map(Quote::symbol).toList());
        if (refusal != null) {
            return Collections.nCopies(quotes.size(), refusal);
        }
        List<Action> actions = quotes.stream()
                .map(quote -> quote.toAction(account, clientId, listing()))
                .toList();
        String problem = MassQuote.problem(actions.size(), entry -> actions.get(entry).instrument);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return actions.stream()
                .map(action -> this.<QuoteReceipt>send(action, reused, submittedNs))
                .toList();
    }

    private void requireSession() {
        if (settings.session() == 0) {
            throw new IllegalStateException("only a client with a session can submit; set one in the builder");
        }
    }

    private <T> CompletableFuture<T> send(Action action, boolean reused, long submittedNs) {
        return call(Submissions.limitFor(action.kind, settings.window()), (Call<T> call) -> {
            call.isQuote = action.isQuote();
            if (!core.submit(action, call.tag, reused, submittedNs, submittedNs)) {
                call.onFailure(windowFull);
            }
        });
    }

    /** It goes on in a task of its own, since a future would swallow what the listener throws. */
    private void subscribeOnceListed(List<String> symbols, Cursors from, MarketListener listener) {
        long turn = ++feedTurn;
        var unused = lookup.ask(symbols)
                .thenAccept(failure -> loop.execute(() -> {
                    if (stopped != null || turn != feedTurn) {
                        return;
                    }
                    if (failure.isEmpty()) {
                        subscribe(symbols, from, listener);
                    } else {
                        MarketFeed.tellRefusal(failure.get().reason(), listener, onNotice);
                    }
                }));
    }

    private boolean isOnOwnThread() {
        return Thread.currentThread() == thread;
    }

    private CompletableFuture<List<RestingOrder>> openOrders(int account, int instrument) {
        return call(settings.window(), (Call<List<RestingOrder>> call) -> core.openOrders(account, instrument, call));
    }

    /** Counting here bounds the loop's queue too. */
    private <T> CompletableFuture<T> call(int limit, Consumer<Call<T>> start) {
        handover.onUsed();
        var call = new Call<T>();
        calls.put(call.tag, call);
        boolean fits = callCount.incrementAndGet() <= limit;
        Failure refusal = stopped != null ? stopped : fits ? null : windowFull;
        if (refusal != null) {
            call.onFailure(refusal);
        } else {
            loop.execute(() -> {
                Failure reason = stopped;
                if (reason != null) {
                    call.onFailure(reason);
                } else {
                    start.accept(call);
                }
            });
        }
        return call.future;
    }

    private void tell(Runnable command) {
        boolean done = ask(() -> {
            boolean running = stopped == null;
            if (running) {
                command.run();
            }
            return running;
        });
        if (!done) {
            throw new HalyardException(Objects.requireNonNull(stopped));
        }
    }

    /** Uses the core on its thread or, once that has ended, on this one. */
    private <T> T ask(Supplier<T> question) {
        if (isOnOwnThread()) {
            return question.get();
        }
        Optional<T> answer = call(Integer.MAX_VALUE, (Call<T> call) -> call.onAnswer(question.get()))
                .handle((value, failure) -> Optional.ofNullable(value))
                .join();
        return answer.orElseGet(() -> {
            close();
            return question.get();
        });
    }

    private void stop(Failure reason) {
        if (stopped == null) {
            stopped = reason;
        }
        if (isOnOwnThread()) {
            core.close();
        } else {
            loop.execute(core::close);
        }
        loop.close();
        failCalls();
    }

    /** Behind a save it would never come again, and the program's position would stay wrong. */
    private void onUnheardBust(Bust bust) {
        if (onSave != null) {
            throw new IllegalStateException("there is no onBust, and the cursors would be saved past " + bust);
        }
        warnUnheard("onBust", bust);
    }

    private void warnUnheard(String listener, Object report) {
        String line = "no " + listener + " hears of " + report;
        System.getLogger("halyard").log(System.Logger.Level.WARNING, line);
        onNotice.accept(line);
    }

    private void onCrash(Throwable cause) {
        stopped = new Failure(Failure.Kind.REJECTED, RejectCause.UNREACHABLE, "the client stopped on " + cause);
        failCalls();
        onNotice.accept("stopped on " + cause);
        Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), cause);
    }

    /** Whatever the core didn't fail itself. Nothing is known of those, so they count as in doubt. */
    private void failCalls() {
        var failure = new Failure(
                Failure.Kind.UNKNOWN, null, Objects.requireNonNull(stopped).reason());
        calls.values().forEach(call -> call.onFailure(failure));
        loggedOn.complete(false);
        handover.offer();
    }

    private final class Call<T> implements Reply<T> {
        final long tag = lastTag.incrementAndGet();
        final CompletableFuture<T> future = new CompletableFuture<>();
        boolean isQuote;

        @Override
        public void onAnswer(T answer) {
            forget();
            future.complete(answer);
        }

        @Override
        public void onFailure(Failure failure) {
            forget();
            future.completeExceptionally(new HalyardException(failure));
        }

        private void forget() {
            if (calls.remove(tag) != null) {
                callCount.decrementAndGet();
            }
        }
    }

    private final class Events implements ClientListener {
        @Override
        @SuppressWarnings("unchecked") // Only a submission's tag is ever acked.
        public void onAcked(long tag, Ack ack) {
            var call = (Call<Record>) calls.get(tag);
            if (call != null) {
                Receipt receipt = Receipt.of(ack, listing());
                Record answer = !call.isQuote
                        ? receipt
                        : new QuoteReceipt(
                                receipt, ack.step == StepKind.BID ? Receipt.of(ack.offer(), listing()) : receipt);
                if (onSave == null) {
                    call.onAnswer(answer);
                } else {
                    unsavedReceipts.add(() -> call.onAnswer(answer));
                }
            }
        }

        @Override
        public void onSavePoint() {
            if (onSave == null || handover.hasFailed()) {
                return;
            }
            onSave.accept(core.reportCursors());
            while (!unsavedReceipts.isEmpty()) {
                unsavedReceipts.remove().run();
                core.pingIfLate();
            }
        }

        @Override
        public void onFailed(long tag, Action action, Failure failure) {
            Call<?> call = calls.get(tag);
            if (call != null) {
                call.onFailure(failure);
            }
        }

        @Override
        public void onFill(FillReport fill) {
            if (onFill != null && handover.awaitProgram()) {
                onFill.accept(Execution.of(fill, listing()));
            }
        }

        @Override
        public void onReport(Ack ack) {
            if (!ack.clientId.isEmpty() || !handover.awaitProgram()) {
                return;
            }
            if (ack.kind == ActionKind.CANCEL) {
                onCancel.accept(Cancellation.of(ack, listing()));
            } else {
                onRestated.accept(Restatement.of(ack, listing()));
            }
        }

        @Override
        public void onCut(Ack cut) {
            onReport(cut);
        }

        @Override
        public void onBust(Bust bust) {
            if (handover.awaitProgram()) {
                onBust.accept(bust);
            }
        }

        @Override
        public void onListing(Listing latest) {
            listing = latest;
        }

        @Override
        public void onConnected(GatewayAddress gateway, Listing latest) {
            listing = latest;
            onNotice.accept("connected to " + gateway);
            loggedOn.complete(true);
        }

        @Override
        public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
            onNotice.accept("left " + gateway + ": " + disconnect.reason());
        }

        @Override
        public void onHistoryChanged(HistoryChange change) {
            onHistoryChanged.accept(change);
        }

        @Override
        public void onKept(Ack ack) {
            if (handover.awaitProgram()) {
                onKept.accept(Receipt.of(ack, listing()));
                if (ack.step == StepKind.BID) {
                    onKept.accept(Receipt.of(ack.offer(), listing()));
                }
            }
        }

        @Override
        public void onRefused(String reason) {
            onNotice.accept("refused: " + reason);
            stop(Failure.invalid("the venue refused the logon: " + reason));
        }
    }
}
