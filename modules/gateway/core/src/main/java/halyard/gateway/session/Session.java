package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Outflow;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Permissions;
import halyard.gateway.directory.SessionAccess;
import halyard.gateway.feed.SessionFeed;
import halyard.gateway.feed.Subscriber;
import halyard.gateway.orders.Attempt;
import halyard.gateway.orders.AttemptTable;
import halyard.gateway.orders.Backlog;
import halyard.gateway.orders.Lookup;
import halyard.gateway.orders.MassCancelCall;
import halyard.gateway.queries.Asker;
import halyard.gateway.queries.RiskRequests;
import halyard.gateway.queries.SessionQueries;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.OwnRequests;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.Recipient;
import halyard.gateway.reports.SessionReports;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Generation;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.shardprotocol.Naming;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One logged-on client, as a protocol adapter sees it. Every request is answered through its {@link Client}. */
public final class Session implements OwnRequests {

    /** Its logon may yet turn out bad, so nothing may be sequenced for it. */
    private static final int WAITING = Caller.CLAIMING | Caller.MAY_BE_REFUSED;

    public final Caller caller;
    public final Client client;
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
    public final SessionReports reports;
    public final SessionFeed feed;
    public final SessionQueries queries;
    public final RiskRequests risk;

    public int pendingMassCancels;

    private final CoreParts core;
    private final Asker asker;
    private final Presence.Connection presence;
    private final Consumer<Session> onClosed;

    private @Nullable NumberClaim claim;

    Session(
            CoreParts core,
            Login login,
            int key,
            List<Cursor> cursors,
            Client adapter,
            Consumer<Session> onClosed,
            BiConsumer<Session, RuntimeException> onFailure) {
        this.core = core;
        this.login = login;
        this.key = key;
        this.onClosed = onClosed;
        Context context = core.context();
        int shardCount = core.shards().length;
        client = new GuardedClient(adapter, failure -> onFailure.accept(this, failure));
        caller = new Caller(
                context, key, Objects.requireNonNullElse(client.meters(), context.meters()), client, this::close);
        outflow = caller.outflow;
        access = new SessionAccess(core.directory().logins, login, shardCount);
        permissions = new Permissions(core.directory(), caller, login);
        asker = new Asker(context, caller, client);
        queries = new SessionQueries(context, core.queries(), asker, permissions);
        risk = new RiskRequests(context, core.queries(), asker, permissions);
        timer = core.ticks().start(caller, this::tick);
        reports = new SessionReports(core.reports(), new Recipient(caller, client, this), cursors);
        feed = new SessionFeed(
                core.feed(),
                new Subscriber(reports.recipient, client, timer::onOutput, login.equals(Login.PUBLIC)),
                asker);
        start = new SessionStart(core.reports(), core.heldStarts(), client, reports);
        presence = core.presence().new Connection(caller, client, access);
        tenure = new Tenure(context.loop(), core.shards(), caller, client, start, presence);
        chains = new ChainRoots(
                key,
                tenure::generation,
                tenure::logonPositions,
                instrument -> core.shardOf(instrument).knownPosition(),
                () -> tenure.generation() == Generation.NONE && tenure.barTo(ActionKind.REPLACE) == null,
                context.limits().chainLinks,
                context.loop().random());
        pendingAttempts = new int[shardCount];
        passingTurns = new long[shardCount];
        lines = new Backlog.Lines[shardCount];
        shares = new AttemptTable.Share[shardCount];
        for (int shard = 0; caller.isNamed() && client.keepsCursors() && shard < shardCount; shard++) {
            if (Cursor.find(cursors, shard) == null) {
                start.add(core.reports().get(shard));
            }
        }
    }

    /** Starts its reports once its number has turned out to be no FIX name's. The caller gives the claim turns. */
    NumberClaim claimNumber(List<Cursor> cursors) {
        claim = new NumberClaim(core.context(), core.shards(), caller, () -> {
            claim = null;
            if (isOpen()) {
                reports.start(cursors);
                tenure.announce();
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
        presence.onInput(sinceNs);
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
            core.barriers().start(new Barriers.Party(asker, tenure, reports, client), request, shard, deadline);
        }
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
        String problem = caller.isNamed() ? problemOf(action) : "session 0 can't send actions";
        if (problem != null) {
            caller.invalid(request, problem);
        } else if (FormerNotes.areTouchedBy(action)) {
            caller.invalid(request, FormerNotes.KEPT_IDS);
        } else if (caller.is(WAITING)) {
            var copy = new Action();
            copy.set(action);
            Deadline kept = deadline.copy();
            hold(request, () -> submit(request, copy, resubmission, kept, naming));
        } else if (!core.repeats().mayAskFor(caller.firmId(), action)) {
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
            caller.invalid(request, problem);
            return;
        }
        if (caller.is(WAITING)) {
            Deadline kept = deadline.copy();
            hold(request, () -> massCancel(request, cancel, kept));
            return;
        }
        if (!permissions.admitMassCancel(request, cancel)) {
            return;
        }
        List<Shard> shards =
                cancel.instrument() == 0 ? List.of(core.shards()) : List.of(core.shardOf(cancel.instrument()));
        if (shards.stream().allMatch(shard -> shard.massCancels.admits(this))) {
            tenure.onUse();
            long mark = cancel.mark() != 0
                    ? cancel.mark()
                    : core.context().loop().random().nextLong(1, MassCancel.MARK_LIMIT);
            var call = new MassCancelCall(
                    this,
                    request,
                    cancel.marked(mark),
                    shards.size(),
                    core.context().answerByNs(deadline));
            shards.forEach(shard -> shard.massCancels.submit(call));
        } else {
            reject(request, RejectCause.OVERLOAD, null);
        }
    }

    /**
     * Finds the first outcome of an action's ID, and never sequences it. The listener may hear a failure during this
     * call. The caller checks that the account is the firm's.
     */
    public void lookUp(Action action, Lookup listener) {
        core.shardOf(action.instrument).lookups.find(unreported(action), listener);
    }

    /** Whether it has no name and is owed nothing, so that a new session on another core could take its place. */
    public boolean holdsNothing() {
        return !caller.isNamed() && !feed.isSubscribed() && !asker.isWaiting() && pendingMassCancels == 0;
    }

    /** Ends the session from the adapter's side. Its attempts go on, unanswered. */
    public void close() {
        if (isOpen()) {
            caller.onClosed();
            feed.close();
            reports.close();
            outflow.close();
            chains.close();
            presence.close();
            onClosed.accept(this);
        }
    }

    /** Closes it without touching the shards' streams, which are about to be replaced. */
    void forsake() {
        if (isOpen()) {
            caller.onClosed();
        }
        feed.forsake();
        chains.close();
        presence.close();
    }

    @Override
    public void onAck(int shard, EventReader event) {
        core.shards()[shard].acks.report(this, event);
    }

    @Override
    public long nextTurn(int shard) {
        return core.shards()[shard].sessionOrderQueue.nextTurn();
    }

    @Override
    public boolean awaitsAnswers(int shard) {
        return pendingAttempts[shard] > 0 || pendingMassCancels > 0;
    }

    /** For an adapter's own questions. */
    public Deadline deadlineFromNow() {
        return Deadline.from(core.context().loop().nanoTime());
    }

    public void shed(long request) {
        caller.shed(request);
    }

    public void reject(long request, RejectCause cause, @Nullable Site trySite) {
        caller.reject(request, cause, trySite);
    }

    public void unknown(long request) {
        caller.unknown(request);
    }

    public void onPassing(int shard, long turn) {
        passingTurns[shard] = Math.max(passingTurns[shard], turn);
    }

    public int firmId() {
        return caller.firmId();
    }

    public boolean isOpen() {
        return caller.isOpen();
    }

    public Reader reports(int shard) {
        return reports.of(shard);
    }

    public void repeat(int shard, Attempt attempt, RepeatedGroup group) {
        if (caller.takesAnswers()) {
            core.repeats().send(attempt, group, reports(shard));
        }
    }

    private void tick() {
        outflow.count();
        if (outflow.isTooSlow()) {
            caller.end(EndCause.TOO_SLOW, "the client is not reading; resume from its cursors");
            return;
        }
        feed.tick();
        client.onTick();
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
        action.session = SessionKey.of(caller.firmId(), 0);
        action.reservation = false;
        return action;
    }
}
