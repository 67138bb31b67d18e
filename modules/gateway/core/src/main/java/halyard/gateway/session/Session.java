package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.RetryAdvice;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Permissions;
import halyard.gateway.directory.SessionAccess;
import halyard.gateway.orders.Attempt;
import halyard.gateway.orders.AttemptTable;
import halyard.gateway.orders.Backlog;
import halyard.gateway.orders.Lookup;
import halyard.gateway.orders.MassCancelCall;
import halyard.gateway.queries.Freshness;
import halyard.gateway.queries.RiskChangeCall;
import halyard.gateway.queries.SessionQueries;
import halyard.gateway.queries.StatusListener;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.SessionStart;
import halyard.gateway.reports.StatusWatch;
import halyard.gateway.reports.Streams;
import halyard.gateway.reports.Subscription;
import halyard.gateway.uplink.BustLookup;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Generation;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.Naming;
import halyard.venue.Firm;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One logged-on client, as a protocol adapter sees it. Every request is answered through its {@link Client}. */
public final class Session {
    /** In place of a position that is not known. */
    public static final long NO_POSITION = -1;

    public final GuardedClient client;
    public final Login login;
    public final Permissions permissions;
    public final SessionAccess access;
    public final int key;
    /** By shard. */
    public final int[] pendingAttempts;

    public final Backlog.@Nullable Lines[] lines;
    public final AttemptTable.@Nullable Share[] shares;

    /** The turn of the latest mass cancel that was sent, or action that was sequenced. Nothing earlier may follow it. */
    public final long[] passingTurns;

    public final Tenure tenure;
    public final ChainRoots chains;
    public final Outflow outflow;
    public final SessionTicks.Timer timer;
    public final SessionStart start;
    public final Set<StatusWatch> watches = new LinkedHashSet<>();

    /** They go to the shards in the order that they came. */
    public final ArrayDeque<RiskChangeCall> unsentRiskChanges = new ArrayDeque<>(1);

    public int pendingQueries;
    public int pendingMassCancels;
    /** For cancel-on-disconnect, or 0. */
    public int graceMs;
    /** Until its rate limit lets another order pass. */
    public int rateWaitMs;

    /** Its latest input reached this host no earlier, on the loop's clock. */
    long inputSinceNs;
    /** When that was read, on the awake clock. */
    long inputReadNs;

    Presence.@Nullable Entry presence;

    private final GatewayCore core;
    private final Firm firm;

    private final SessionQueries queries;
    private final RetryAdvice advice = new RetryAdvice();
    private final Reader[] reports;
    private @Nullable Subscription subscription;
    private @Nullable NumberClaim claim;
    private boolean open = true;

    public Session(GatewayCore core, Login login, int key, List<Cursor> cursors, Client client) {
        this.core = core;
        this.login = login;
        this.firm = login.firm();
        this.key = key;
        this.client = new GuardedClient(client, failure -> core.onClientFailed(this, failure));
        outflow = new Outflow(core, this.client, firm.id());
        tenure = new Tenure(core, this);
        chains = new ChainRoots(
                key,
                tenure::generation,
                tenure::logonPositions,
                instrument -> core.shardOf(instrument).knownPosition(),
                () -> tenure.generation() == Generation.NONE && tenure.barTo(ActionKind.REPLACE) == null,
                core.context.limits().chainLinks,
                core.context.loop().random());
        timer = core.ticks.start(this);
        access = new SessionAccess(core, login);
        permissions = new Permissions(core, this, firm);
        queries = new SessionQueries(core, this, permissions);
        pendingAttempts = new int[core.shards.length];
        passingTurns = new long[core.shards.length];
        inputSinceNs = core.context.loop().nanoTime();
        inputReadNs = core.awakeNs();
        lines = new Backlog.Lines[core.shards.length];
        shares = new AttemptTable.Share[core.shards.length];
        start = new SessionStart(core, this);
        reports = new Reader[core.shards.length];
        for (int shard = 0; shard < reports.length; shard++) {
            Cursor cursor = isNamed() ? Cursor.find(cursors, shard) : null;
            reports[shard] = Reader.ofReports(this, shard, cursor);
            if (isNamed() && cursor == null && this.client.keepsCursors()) {
                start.add(core.shards[shard], reports[shard]);
            }
        }
    }

    public void startReports(List<Cursor> cursors) {
        for (int shard = 0; isNamed() && shard < reports.length; shard++) {
            core.shards[shard].cursors.admit(reports[shard], Cursor.find(cursors, shard));
        }
    }

    /** False while its number may yet turn out to be a FIX name's. */
    boolean hasItsNumber() {
        return claim == null;
    }

    /** In place of {@link #startReports}, for a number that may be a FIX name's. The caller gives it turns. */
    public NumberClaim claimNumber(List<Cursor> cursors) {
        claim = new NumberClaim(core, this, () -> {
            claim = null;
            if (open) {
                startReports(cursors);
                core.presence.onChanged(this);
            }
        });
        return claim;
    }

    /**
     * Call it for each message of a connection, before acting on it.
     *
     * @param sinceNs on the loop's clock; the message reached this host no earlier
     */
    public void onInput(long sinceNs) {
        inputSinceNs = sinceNs;
        inputReadNs = core.awakeNs();
        tenure.onInput();
    }

    /** Call it before {@link #close} if the client has ended the connection. That may be all that follows its logon's answer. */
    public void onClosedByClient() {
        tenure.onInput();
    }

    /** Has its generation journaled on a shard. The answer is {@link Client#onBarrierPassed}, or a reject or an invalid. */
    public void barrier(long request, int shard, Deadline deadline) {
        if (claim != null) {
            Deadline kept = deadline.copy();
            claim.hold(request, () -> barrier(request, shard, kept));
        } else {
            tenure.onUse();
            queries.barrier(request, shard, deadline);
        }
    }

    /** Whether the shard has confirmed this connection's cancel-on-disconnect, and is in reach. */
    public boolean isGuardedOn(int shard) {
        return graceMs != 0
                && presence != null
                && core.shards[shard].lease.hasGuardOf(presence)
                && core.canReach(shard);
    }

    /** Makes one attempt at an action, whose session is set here. Anything but a cancel is rejected once it has expired. */
    public void submit(long request, Action action, boolean resubmission, Deadline deadline) {
        submit(request, action, resubmission, deadline, null);
    }

    /** The same for a text client's action. The naming says which order an amendment means. */
    public void submit(long request, Action action, boolean resubmission, Deadline deadline, @Nullable Naming naming) {
        if (action.isQuote()) {
            chains.onOtherUse(action);
        }
        String problem = isNamed() ? problemOf(action) : "session 0 can't send actions";
        if (problem != null) {
            client.onInvalid(request, problem);
        } else if (FormerNotes.areTouchedBy(action)) {
            client.onInvalid(request, FormerNotes.KEPT_IDS);
        } else if (isWaiting()) {
            var copy = new Action();
            copy.set(action);
            Deadline kept = deadline.copy();
            hold(request, () -> submit(request, copy, resubmission, kept, naming));
        } else if (!core.repeats.mayAskFor(firm.id(), action)) {
            unknown(request);
        } else if (permissions.admitAction(request, action)) {
            tenure.onUse();
            action.session = key;
            action.reservation = false;
            Shard shard = core.shardOf(action.instrument);
            action.sender = tenure.senderOn(shard.index);
            shard.router.submit(this, request, action, resubmission, deadline, naming);
        }
    }

    /**
     * Cancels resting orders of the firm. The answer is {@link Client#onMassCancelled}, or a reject, an invalid or an
     * unknown. Sending it again is always safe, and with the same mark is no repeat. Session 0 may send it too.
     */
    public void massCancel(long request, MassCancel cancel, Deadline deadline) {
        String problem = cancel.problem();
        if (problem != null) {
            client.onInvalid(request, problem);
            return;
        }
        if (isWaiting()) {
            Deadline kept = deadline.copy();
            hold(request, () -> massCancel(request, cancel, kept));
            return;
        }
        if (!permissions.admitMassCancel(request, cancel)) {
            return;
        }
        List<Shard> shards = core.shardsOf(cancel.instrument());
        if (shards.stream().allMatch(shard -> shard.massCancels.admits(this))) {
            tenure.onUse();
            long mark = cancel.mark() != 0
                    ? cancel.mark()
                    : core.context.loop().random().nextLong(1, MassCancel.MARK_LIMIT);
            var call = new MassCancelCall(
                    this, request, cancel.marked(mark), shards.size(), core.context.answerByNs(deadline));
            shards.forEach(shard -> shard.massCancels.submit(call));
        } else {
            reject(request, RejectCause.OVERLOAD, null);
        }
    }

    /**
     * Has the session's orders cancelled once it has been connected nowhere for this long. Call it before the first
     * order. Returns why that can't be done, or null.
     */
    public @Nullable String cancelOnDisconnect(long graceMs) {
        String problem = isNamed() ? Setting.Guard.problem(graceMs) : "session 0 has no orders to cancel on disconnect";
        if (problem == null && open) {
            this.graceMs = (int) graceMs;
            tenure.onUse();
            core.presence.onChanged(this);
        }
        return problem;
    }

    public void queryOrder(long request, int account, int instrument, ClientId id, Deadline deadline) {
        queries.order(request, account, instrument, id, null, null, NO_POSITION, deadline);
    }

    /**
     * The same with no trip to a second site, unless {@code from} is {@link #NO_POSITION}: it is true there or later.
     */
    public void queryOrder(
            long request, int account, int instrument, ClientId id, @Nullable BustLookup bust, long from) {
        queries.order(request, account, instrument, id, bust, null, from, deadlineFromNow());
    }

    /** Asks about the order that a text client's request means. The answer has its first ID. */
    public void queryOrder(long request, int account, int instrument, Naming naming, Deadline deadline) {
        queries.order(request, account, instrument, naming.reference, null, naming, NO_POSITION, deadline);
    }

    /**
     * Asks for the trading status of a listed instrument, or with 0 of all. The listener may hear a failure during this
     * call.
     */
    public void queryTradingStatus(int instrument, long answerByNs, StatusListener listener) {
        queries.tradingStatus(instrument, answerByNs, listener, null);
    }

    /** The same for one instrument, and then its changes until the watch or the session ends. The caller bounds how many. */
    public StatusWatch watchTradingStatus(int instrument, long answerByNs, StatusListener listener) {
        var watch = new StatusWatch(this, core.shardOf(instrument), instrument, listener);
        watches.add(watch);
        queries.tradingStatus(instrument, answerByNs, listener, watch);
        return watch;
    }

    /** For answers that are made from the feed. The listener may hear a failure during this call. */
    public void queryFresh(int shard, long answerByNs, Freshness listener) {
        queries.fresh(core.shards[shard], answerByNs, listener);
    }

    /**
     * Finds the first outcome of an action's ID, and never sequences it. The listener may hear a failure during this
     * call. The caller checks that the account is the firm's.
     */
    public void lookUp(Action action, Lookup listener) {
        core.shardOf(action.instrument).lookups.find(unreported(action), listener);
    }

    /** Starts a shard's reports anew. Session 0 gets those of all its firm's sessions: a drop copy. */
    public void restartReports(Cursor cursor) {
        Reader reader = Reader.ofReports(this, cursor.shard(), cursor);
        reader.isCopy = !isNamed();
        restart(reader, cursor);
    }

    /** In place of a shard's reports, session 0 gets {@link Client#onVenueEvent}. The caller checks {@link Login#barToClearing}. */
    public void copyVenue(Cursor cursor, boolean onlyTrades) {
        restart(Reader.ofVenue(this, cursor, onlyTrades), cursor);
    }

    private void restart(Reader reader, Cursor cursor) {
        Shard shard = core.shards[cursor.shard()];
        shard.streams.remove(reports[shard.index]);
        reports[shard.index] = reader;
        shard.cursors.admit(reader, cursor);
    }

    /** Account 0 means all of the firm's, and instrument 0 all instruments. */
    public void queryOpenOrders(long request, int account, int instrument, Deadline deadline) {
        queries.openOrders(request, account, instrument, deadline);
    }

    /**
     * Starts the public feed, in place of any earlier subscription.
     *
     * @param instruments none means all
     * @param snapshot whether shards without a cursor start with a snapshot, or just from now
     */
    public void subscribe(long request, int[] instruments, List<Cursor> cursors, boolean snapshot) {
        String problem = problemOfFeed(instruments, cursors);
        if (problem != null) {
            client.onInvalid(request, problem);
            return;
        }
        unsubscribe();
        subscription = Subscription.of(core, this, request, instruments, cursors, snapshot);
    }

    /** Like {@link #subscribe}, for one shard. Updates without a trade may be left out. */
    public void subscribeToTrades(Cursor cursor) {
        unsubscribe();
        subscription = Subscription.ofTrades(core, this, cursor);
    }

    /** Why {@link #subscribe} would refuse, or null. */
    public @Nullable String problemOfFeed(int[] instruments, List<Cursor> cursors) {
        return Arrays.stream(instruments).allMatch(core::mayBeListed)
                ? Cursor.problem(cursors, core.shards.length)
                : Permissions.NOT_LISTED;
    }

    /** Whether it has no name and is owed nothing, so that a new session on another core could take its place. */
    public boolean holdsNothing() {
        return !isNamed() && subscription == null && pendingQueries == 0 && pendingMassCancels == 0;
    }

    public boolean hasFeed() {
        return subscription != null;
    }

    public void unsubscribe() {
        if (subscription != null) {
            subscription.end();
            subscription = null;
        }
    }

    /** All of the shard's reports up to here have been sent. {@link #NO_POSITION} until they have started. */
    public long reportPosition(int shard) {
        if (client.hasFailed()) {
            return NO_POSITION;
        }
        Streams streams = core.shards[shard].streams;
        return isNamed() || reports[shard].isCopy ? streams.positionOf(reports[shard]) : streams.position();
    }

    /** The number of the last report that was sent or named in the cursor, or 0. */
    public long reportNumber(int shard) {
        return reports[shard].reportNumber;
    }

    /** All of the shard's feed updates up to here have been sent, or {@link #NO_POSITION}. */
    public long feedPosition(int shard) {
        return subscription == null || client.hasFailed() ? NO_POSITION : subscription.position(shard);
    }

    /** Ends the session from the adapter's side. Its attempts go on, unanswered. */
    public void close() {
        if (open) {
            open = false;

            unsubscribe();
            List.copyOf(watches).forEach(StatusWatch::end);
            for (int shard = 0; shard < reports.length; shard++) {
                core.shards[shard].streams.remove(reports[shard]);
            }
            outflow.close();
            chains.close();
            core.onClosed(this);
        }
    }

    /** Closes it without touching the shards, which are about to be replaced. */
    public void forsake() {
        open = false;
        subscription = null;
        chains.close();
    }

    public void onPassing(int shard, long turn) {
        passingTurns[shard] = Math.max(passingTurns[shard], turn);
    }

    /** For an adapter's own questions. */
    public Deadline deadlineFromNow() {
        long nowNs = core.context.loop().nanoTime();
        return new Deadline().stamp(nowNs, nowNs, false);
    }

    public int firmId() {
        return firm.id();
    }

    public boolean isOpen() {
        return open;
    }

    public Reader reports(int shard) {
        return reports[shard];
    }

    public @Nullable Reader feed(int shard) {
        return subscription == null ? null : subscription.reader(shard);
    }

    public void reportAck(int shard, EventReader event) {
        core.shards[shard].acks.report(this, event);
    }

    /** Whether an answer that can't be paced may be sent. If not, the session ends at its next tick. */
    boolean takesAnswers() {
        return open && !outflow.isOverrun();
    }

    /** Rejects a new order for want of time, so an adapter need not even read it. */
    public void shed(long request) {
        reject(request, RejectCause.OVERLOAD, advice.pauseMsAfterShedding(core.awakeNs()), null);
    }

    public void reject(long request, RejectCause cause, @Nullable Site trySite) {
        reject(request, cause, RetryAdvice.pauseMs(cause, rateWaitMs), trySite);
    }

    private void reject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        if (open) {
            core.context.meters().onReject(cause);
            client.onReject(request, cause, retryAfterMs, trySite);
        }
    }

    public void repeat(int shard, Attempt attempt, RepeatedGroup group) {
        if (takesAnswers()) {
            core.repeats.send(attempt, group, reports(shard));
        }
    }

    public void unknown(long request) {
        if (open) {
            core.context.meters().onUnknown();
            client.onUnknown(request);
        }
    }

    void tick() {
        outflow.count();
        if (outflow.isTooSlow()) {
            end(EndCause.TOO_SLOW, "the client is not reading; resume from its cursors");
            return;
        }
        if (subscription != null) {
            subscription.tick();
        }
        client.onTick();
    }

    /** A feed's cursor costs only the subscription. */
    public void refuseCursor(Reader reader, String reason) {
        if (reader.isFeed) {
            long request = Objects.requireNonNull(subscription).request;
            unsubscribe();
            client.onInvalid(request, reason + "; subscribe without it, for a snapshot");
        } else {
            end(EndCause.BAD_CURSOR, reason);
        }
    }

    public void end(EndCause cause, String reason) {
        close();
        client.onEnded(cause, reason);
    }

    /** Whether its logon may yet turn out bad, so that nothing may be sequenced for it. */
    private boolean isWaiting() {
        return claim != null || start.mayBeRefused();
    }

    private void hold(long request, Runnable send) {
        if (claim != null) {
            claim.hold(request, send);
        } else {
            start.keep(request, send);
        }
    }

    private @Nullable String problemOf(Action action) {
        if (tenure.owesGeneration() && action.kind != ActionKind.CANCEL) {
            return "a logon that gives its last generation must be followed by the next, before any order";
        }
        String problem = action.problem();
        return problem == null && action.hasTerms()
                ? action.terms().problem(action, core.shardOf(action.instrument).marketMicros())
                : problem;
    }

    private Action unreported(Action action) {
        if (action.problem() != null) {
            throw new IllegalArgumentException(action.problem());
        }
        action.session = SessionKey.of(firm.id(), 0);
        action.reservation = false;
        return action;
    }

    private boolean isNamed() {
        return SessionKey.number(key) != 0;
    }
}
