package halyard.client;

import halyard.clientprotocol.sbe.CancelOnDisconnectEncoder;
import halyard.clientprotocol.sbe.CutDecoder;
import halyard.clientprotocol.sbe.GenerationOfferDecoder;
import halyard.clientprotocol.sbe.LaterGenerationDecoder;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.orders.AccountRisk;
import halyard.orders.Action;
import halyard.orders.AttemptTags;
import halyard.orders.ClientId;
import halyard.orders.Generation;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.RiskChange;
import halyard.orders.Setting;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.LangUtil;
import org.jspecify.annotations.Nullable;

/**
 * One session of one firm, on any {@link Loop}. Call {@link #work} in every turn, and everything else on the loop's
 * thread too. Many cores may share a loop, best in a {@link ClientGroup}. It makes no garbage for an action, a report or a feed update.
 */
public final class ClientCore implements Duty {
    private static final long NOW = Long.MAX_VALUE;

    private final Loop loop;
    private final ClientSettings settings;
    private final ClientListener listener;
    private final Patience patience;
    private final Submissions submissions;
    private final ReportStream reports;
    private final Queries queries;
    private final GatewayFinder finder;
    private final KnownListing listing = new KnownListing();
    private final FeedSubscription feed;
    private final SavePoints savePoints;
    /** Of requests that came after the close. They wait for the next turn, since each may bring another. */
    private final ArrayDeque<Runnable> refusals = new ArrayDeque<>(0);

    private @Nullable Connection connection;
    private @Nullable HistoryChange historyChange;
    /** Queries, barriers and subscriptions count down from -1, and attempts are positive. */
    private long lastRequest;

    /** That of the latest connection. They count up from the venue's offer, so a later program outranks them all. */
    private long generation = Generation.NONE;

    private int graceMs;
    private boolean sharesSession;
    private boolean startsLate;
    private boolean closed;
    private boolean isInGroup;
    private boolean hasToldRefusal;
    private Runnable onNews = () -> {};
    /** When {@link #work} last asked to be called again. */
    private long dueNs;

    public ClientCore(Loop loop, ClientSettings settings, ClientListener listener) {
        this(loop, settings, listener, AttemptObserver.NONE);
    }

    public ClientCore(Loop loop, ClientSettings settings, ClientListener listener, AttemptObserver observer) {
        this.loop = loop;
        this.settings = settings;
        this.listener = listener;
        patience = new Patience(settings);
        savePoints = new SavePoints(loop, listener, () -> onNews.run());
        submissions = new Submissions(
                loop, settings, patience, listener, observer, this::maySendFor, () -> --lastRequest, savePoints);
        reports = new ReportStream(settings.cursors(), listener, observer, submissions::onAck, savePoints);
        queries = new Queries(
                loop, settings, patience, () -> --lastRequest, submissions.overtaking(), listing::isUnconfirmed);
        feed = new FeedSubscription(loop, () -> --lastRequest);
        finder = new GatewayFinder(
                loop,
                settings,
                reports::cursors,
                reports.exposure,
                submissions.intermission(),
                submissions.overtaking()::lastSerial,
                new Session());
    }

    /**
     * Submits a copy of an action whose ID is new. The listener later hears how it ended, with {@code tag}, and
     * never inside this call. Until the client {@linkplain #isReady is ready}, that may be a reject.
     *
     * @return false, and nothing is sent, if the window is full or the client has closed
     * @throws IllegalArgumentException if the action is malformed
     */
    public boolean submit(Action action, long tag) {
        return submit(action, tag, false, NOW, NOW);
    }

    /** Like {@link #submit}, for an ID that may have been used before, so that no gateway sheds it unseen. */
    public boolean resubmit(Action action, long tag) {
        return submit(action, tag, true, NOW, NOW);
    }

    /**
     * Submits an action again after a failure. An order then can't enter the market later than its first submission could.
     *
     * @param inDoubt whether any earlier submission ended as unknown
     * @param firstNs the loop's time when it was first wanted
     */
    public boolean retry(Action action, long tag, boolean inDoubt, long firstNs) {
        return submit(action, tag, inDoubt, NOW, firstNs);
    }

    /**
     * Cancels resting orders of the firm, and sends the request again until it is answered, its patience ends, or a new order that it would cover has been sent.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    public void massCancel(MassCancel cancel, Reply<MassCancelResult> reply) {
        requireSendable(cancel);
        if (begins(reply)) {
            submissions.endIntermission();
            queries.massCancel(cancel, reply);
        }
    }

    /**
     * See {@link HalyardClient#changeRisk}.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    public void changeRisk(ClientId clientId, RiskChange change, Reply<Boolean> reply) {
        requireNo(change.problem());
        if (begins(reply)) {
            submissions.endIntermission();
            queries.changeRisk(clientId, change, reply);
        }
    }

    public void risk(int account, int instrument, Reply<AccountRisk> reply) {
        if (begins(reply)) {
            queries.risk(account, instrument, reply);
        }
    }

    /**
     * Has the venue cancel the session's orders once it has been connected nowhere for this long.
     *
     * @throws IllegalArgumentException unless that is 500 ms to an hour
     */
    public void cancelOnDisconnect(long graceMs) {
        onNews.run();
        requireNo(settings.session() == 0 ? "session 0 has no orders" : Setting.Guard.problem(graceMs));
        this.graceMs = (int) graceMs;
        reports.exposure.startCounting();
        finder.hurry(TimeUnit.MILLISECONDS.toNanos(graceMs));
        requestGuard(connection);
    }

    /** Whether the shard has journaled this connection's {@link #cancelOnDisconnect}, as of the last heartbeat. */
    public boolean isGuarded(int shard) {
        return connection != null && connection.isGuarded(shard);
    }

    /** See {@link ClientBuilder#shareSession}. Call it before the first turn. */
    public void shareSession() {
        requireNoTurnYet();
        sharesSession = true;
        submissions.shareSession();
    }

    /** See {@link ClientBuilder#startsLate}. Call it before the first turn. */
    public void startLate() {
        requireNoTurnYet();
        startsLate = true;
    }

    public void orderStatus(int account, int instrument, ClientId clientId, Reply<OrderState> reply) {
        if (begins(reply)) {
            queries.orderStatus(account, instrument, clientId, reply);
        }
    }

    /** An account or instrument of 0 means all. The answer is sorted by instrument and then by age. */
    public void openOrders(int account, int instrument, Reply<List<RestingOrder>> reply) {
        if (begins(reply)) {
            queries.openOrders(account, instrument, reply);
        }
    }

    /** See {@link HalyardClient#freshListing}. */
    public void freshListing(Reply<Listing> reply) {
        if (begins(reply)) {
            queries.freshListing(reply);
        }
    }

    /** Starts the public feed, in place of any earlier subscription. */
    public void subscribe(Subscription subscription, FeedListener feedListener) {
        onNews.run();
        if (closed) {
            refuseLater(() -> feedListener.onRefused(Failure.CLOSED.reason()));
        } else {
            feed.start(subscription, feedListener);
        }
    }

    public void unsubscribe() {
        onNews.run();
        feed.end();
    }

    /** Covers every report that has been delivered, the one in a callback included. */
    public Cursors reportCursors() {
        return reports.cursors();
    }

    public Cursors feedCursors() {
        return feed.cursors();
    }

    /** The position up to which a shard's reports have all been delivered, or -1. */
    public long reportPosition(int shard) {
        return reports.position(shard);
    }

    /** The position up to which a shard's feed has all been delivered, or -1. */
    public long feedPosition(int shard) {
        return feed.position(shard);
    }

    /** The gateway that the session is logged on to, if any. */
    public @Nullable GatewayAddress gateway() {
        return connection == null ? null : connection.gateway;
    }

    /** Whether the gateway's last heartbeat said that it reaches every shard, and orders can be sent to each. */
    public boolean isReady() {
        return connection != null && connection.reach() >= connection.listing().shardCount() && hasStarted();
    }

    /** Why the last connection or dial ended. */
    public String lastProblem() {
        return finder.lastProblem();
    }

    /** Submissions without a final answer. */
    public int outstanding() {
        return submissions.size();
    }

    /** Takes the memory for this many outstanding actions now, rather than in the middle of a burst. */
    public void reserve(int actions) {
        submissions.reserve(actions);
    }

    public boolean isClosed() {
        return closed;
    }

    /** Disconnects, and fails whatever is outstanding. Orders in the book stay there, but see {@link #cancelOnDisconnect}. */
    public void close() {
        if (!closed) {
            closed = true;
            finder.close();
            detach();
            failAll();
        }
    }

    @Override
    public long work(long nowNs) {
        try {
            savePoints.saveIfDue();
            return closed ? tellRefusals(nowNs) : takeTurn(nowNs);
        } catch (Throwable thrown) {
            stopAlone(thrown);
            return nowNs;
        }
    }

    private long takeTurn(long nowNs) {
        patience.onTurn(dueNs, nowNs);
        long finderNs = finder.work(nowNs);
        for (Exposure.Check check; !closed && (check = reports.exposure.nextCheck()) != null; ) {
            queries.check(check, listing.instrumentOn(check.shard));
        }
        dueNs = Math.min(Math.min(finderNs, feed.work(nowNs)), Math.min(submissions.work(nowNs), queries.work(nowNs)));
        savePoints.saveIfDue(); // A held ack may have been handed over just now.
        return dueNs;
    }

    /** The listener hears whenever {@link #work} may be needed sooner than it asked. */
    void joinGroup(Runnable newsListener) {
        isInGroup = true;
        onNews = newsListener;
    }

    /** For a caller that runs many listeners in one turn. */
    void pingIfLate() {
        if (connection != null) {
            connection.pingIfLate();
        }
    }

    /** Whether it has a generation, if it needs one, and every shard's cursor. */
    boolean hasStarted() {
        return listing.isKnown()
                && !wantsGeneration()
                && (settings.session() == 0
                        || IntStream.range(0, listing.get().shardCount())
                                .allMatch(shard -> reportPosition(shard) >= 0));
    }

    /** The patience counts from {@code submittedNs}, and an order's life from {@code firstNs}. */
    boolean submit(Action action, long tag, boolean reused, long submittedNs, long firstNs) {
        requireNo(settings.session() == 0 ? "session 0 can't submit actions" : action.problem());
        if (closed) {
            return false;
        }
        long nowNs = loop.nanoTime();
        long deadlineNs = Math.min(firstNs, nowNs) + settings.orderLifeNs();
        boolean isTaken = submissions.submit(action, tag, reused, Math.min(submittedNs, nowNs), deadlineNs, nowNs);
        long firstTimerNs = Math.min(Pings.INTERVAL_NS, Math.min(settings.patienceNs(), settings.silenceNs()));
        if (submissions.hasNews() || dueNs - nowNs > firstTimerNs) {
            onNews.run();
        }
        return isTaken;
    }

    /** Without a cursor, a broken connection could lose an action's reports for good. */
    private boolean hasCursorFor(int instrument) {
        return listing.isKnown() && reportPosition(listing.shardOf(instrument)) >= 0;
    }

    private boolean maySendFor(int instrument) {
        return hasCursorFor(instrument) && !listing.isUnconfirmed(instrument);
    }

    /** Only a gateway narrows a mass cancel to a range. The protocol has no field for one, so it would reach every account. */
    static void requireSendable(MassCancel cancel) {
        requireNo(cancel.problem());
        requireNo(cancel.sparesAccounts() ? "a client can't give a range of accounts; cancel each account's" : null);
    }

    private static void requireNo(@Nullable String problem) {
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
    }

    private void requireNoTurnYet() {
        if (dueNs != 0) {
            throw new IllegalStateException("the client has already started");
        }
    }

    private boolean wantsGeneration() {
        return settings.session() != 0 && !sharesSession && generation == Generation.NONE;
    }

    private void requestGuard(@Nullable Connection on) {
        if (graceMs != 0 && on != null) {
            var out = new CancelOnDisconnectEncoder().wrapAndApplyHeader(on.claim(0), 0, on.header);
            on.commit(out.graceMs(graceMs).limit());
            on.flush(); // The period is running, and a replay may keep this turn from ending.
        }
    }

    /** Returns false if the client has closed, and the request then fails. */
    private boolean begins(Reply<?> reply) {
        onNews.run();
        if (closed) {
            refuseLater(() -> reply.onFailure(Failure.CLOSED));
        }
        return !closed;
    }

    private void refuseLater(Runnable refusal) {
        refusals.add(refusal);
        loop.wake();
    }

    private long tellRefusals(long nowNs) {
        failAll(); // A listener may have thrown in the middle of it.
        for (int left = refusals.size(); left > 0; left--) {
            refusals.remove().run();
        }
        return refusals.isEmpty() ? Long.MAX_VALUE : nowNs;
    }

    private void failAll() {
        submissions.failAll();
        queries.failAll();
    }

    private void tellRefusal(String reason) {
        if (!hasToldRefusal) {
            hasToldRefusal = true;
            savePoints.saveIfDue();
            if (historyChange != null) {
                listener.onHistoryChanged(historyChange);
            }
            listener.onRefused(reason);
        }
    }

    /** In a group, whatever a listener throws ends this session and not the loop. */
    private void stopAlone(Throwable cause) {
        savePoints.end(); // The cursors may cover a report that its listener didn't take.
        if (!isInGroup) {
            LangUtil.rethrowUnchecked(cause);
        }
        loop.survive(
                "stopped session " + settings.session(),
                cause instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(cause));
        if (!closed) {
            closed = true;
            finder.close();
            detach();
        }
        refuseLater(() -> tellRefusal("the client stopped on " + cause));
        onNews.run();
    }

    private void detach() {
        connection = null;
        feed.onDisconnected();
        reports.onDisconnected();
        queries.onDisconnected();
        submissions.onDisconnected();
    }

    /** Begins and ends the session on each connection. */
    private final class Session implements Connection.Owner {
        private final Answers answers =
                new Answers(reports, submissions, queries, feed, listing, site -> finder.suggest(site));
        private final long programName = AttemptTags.wide(loop.random());

        @Override
        public long programName() {
            return programName;
        }

        @Override
        public long lastGeneration() {
            return generation;
        }

        @Override
        public boolean wantsGeneration() {
            return ClientCore.this.wantsGeneration();
        }

        @Override
        public boolean sharesSession() {
            return sharesSession;
        }

        @Override
        public boolean startsLate() {
            return startsLate;
        }

        @Override
        public boolean defersStart() {
            return reports.defersStart();
        }

        @Override
        public long longestPingIntervalNs() {
            return feed.stream() == null ? Pings.longestIntervalNs(graceMs) : 0;
        }

        @Override
        public void onNews() {
            onNews.run();
        }

        @Override
        public void onThrown(Throwable cause) {
            stopAlone(cause);
        }

        /** A new program's answer may wait for a shard for longer than the others wait for its session. */
        @Override
        public void onOpen(Connection dial) {
            if (wantsGeneration()) {
                requestGuard(dial);
            }
        }

        @Override
        public void onAccepted(Connection accepted) {
            boolean isDeferred = defersStart();
            Listing latest = accepted.listing();
            if (!listing.isKnown()) {
                if (!settings.cursors().suit(latest)) {
                    accepted.end(Disconnect.Cause.REFUSED, "the cursors are from another venue");
                    return;
                }
                reports.layOut(latest, accepted.firstLogon());
                submissions.layOut(latest.shardCount());
                savePoints.onReport();
            } else if (listing.get().venueId() != latest.venueId()) {
                accepted.end(Disconnect.Cause.FAULTY, "the gateway belongs to another venue");
                return;
            }
            if (!learnFrom(accepted)) {
                return;
            }
            connection = accepted;
            feed.onConnected(accepted);
            if (isDeferred) {
                reports.startUnheardShards(accepted);
            }
            sendGeneration(accepted);
            requestGuard(accepted);
            submissions.onConnected(accepted);
            queries.onConnected(accepted);
            feed.request();
            listener.onConnected(accepted.gateway, listing.get());
        }

        @Override
        public void onMessage(Connection from, int templateId, DirectBuffer frame) {
            switch (templateId) {
                case GenerationOfferDecoder.TEMPLATE_ID -> {
                    if (wantsGeneration()) {
                        sendGeneration(from);
                        requestGuard(from);
                    }
                }
                case LaterGenerationDecoder.TEMPLATE_ID ->
                    from.end(Disconnect.Cause.REFUSED, "another client has taken the session over");
                case CutDecoder.TEMPLATE_ID ->
                    historyChange = Objects.requireNonNullElseGet(
                                    historyChange, () -> new HistoryChange(List.of(), reportCursors()))
                            .with(new CutDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder()));
                case ListingDecoder.TEMPLATE_ID -> {
                    if (learnFrom(from)) {
                        listener.onListing(listing.get());
                    }
                }
                default -> answers.onMessage(templateId, frame);
            }
        }

        @Override
        public void onEnded(Connection ended, Disconnect disconnect) {
            if (connection != null) {
                detach();
                listener.onDisconnected(ended.gateway, disconnect);
            }
            if (disconnect.cause() == Disconnect.Cause.REFUSED) {
                close();
                tellRefusal(disconnect.reason());
            }
            historyChange = null;
        }

        /** If the gateway contradicts a listing, the client stops, since the program and its requests still hold the old ID and terms. */
        private boolean learnFrom(Connection from) {
            String changed = listing.learn(from.listing());
            if (changed != null) {
                from.end(Disconnect.Cause.REFUSED, "the listing of '" + changed + "' has changed");
            }
            return changed == null;
        }

        private void sendGeneration(Connection to) {
            if (generation != Generation.NONE) {
                to.sendGeneration(++generation);
            } else if (wantsGeneration() && to.offer() != Generation.NONE) {
                generation = to.offer();
                to.sendGeneration(generation);
            }
        }
    }
}
