package halyard.gateway.session;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Meters;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Permissions;
import halyard.gateway.directory.SessionAccess;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.feed.SessionFeed;
import halyard.gateway.feed.Subscriber;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.orders.Lookup;
import halyard.gateway.orders.Sender;
import halyard.gateway.orders.ShardOrders;
import halyard.gateway.queries.Asker;
import halyard.gateway.queries.RiskRequests;
import halyard.gateway.queries.SessionQueries;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.OwnRequests;
import halyard.gateway.reports.Recipient;
import halyard.gateway.reports.SessionReports;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeatureLevel;
import halyard.orders.Generation;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.shardprotocol.Naming;
import halyard.venue.Firm;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One logged-on client, as a protocol adapter sees it. Every request is answered through its {@link Client}. */
public final class Session extends Sender implements OwnRequests {

    /** Its logon may yet turn out bad, so nothing may be sequenced for it. */
    private static final int WAITING = Caller.CLAIMING | Caller.MAY_BE_REFUSED;

    // The plain path needs these, so they come first and lie next to the sender.
    private final CoreParts core;
    private final Firm firm;

    public final Client client;
    public final Login login;
    public final Permissions permissions;
    public final SessionAccess access;

    public final Tenure tenure;
    public final ChainRoots chains;

    public final SessionTicks.Timer timer;
    public final SessionStart start;
    public final SessionReports reports;
    public final SessionFeed feed;
    public final SessionQueries queries;
    public final RiskRequests risk;

    private final Asker asker;
    private final Presence.Connection presence;
    private final Consumer<Session> whenClosed;

    private @Nullable NumberClaim claim;
    private boolean hasSpokenSinceAnswer;
    /** The version of the logins at which its key stood, and every shard knew its accounts. */
    private int trustedVersion = -1;

    Session(
            CoreParts core,
            Login login,
            int key,
            List<Cursor> cursors,
            GuardedClient client,
            Consumer<Session> whenClosed) {
        super(core.context(), key, Objects.requireNonNullElseGet(client.meters(), Meters::new), client);
        this.client = client;
        firm = login.firm();
        this.core = core;
        this.login = login;

        this.whenClosed = whenClosed;
        Context context = core.context();
        int shardCount = core.shards().length;

        access = new SessionAccess(core.directory().logins, login);
        permissions = new Permissions(core.directory(), core.names(), this, login);
        asker = new Asker(context, this, client);
        queries = new SessionQueries(context, core.queries(), asker, permissions);
        risk = new RiskRequests(context, core.queries(), asker, permissions);
        timer = core.ticks().start(this, this::tick);
        reports = new SessionReports(core.reports(), new Recipient(this, client, this), cursors);
        feed = new SessionFeed(
                core.feed(),
                new Subscriber(reports.recipient, client, timer::onOutput, login.equals(Login.PUBLIC)),
                asker,
                permissions);
        start = new SessionStart(core.reports(), core.heldStarts(), client, reports);
        presence = core.presence().new Connection(this, client, access);
        tenure = new Tenure(context.loop(), core.shards(), this, client, start, presence);
        chains = new ChainRoots(
                key,
                tenure::generation,
                tenure::logonPositions,
                instrument -> core.shardOf(instrument).knownPosition(),
                this::pendingTagsOf,
                core.directory().instruments::unheardIdOf,
                () -> tenure.generation() == Generation.NONE && tenure.barTo(ActionKind.REPLACE) == null,
                context.limits().chainLinks,
                context.loop().random());

        for (int shard = 0; isNamed() && client.keepsCursors() && shard < shardCount; shard++) {
            if (Cursor.find(cursors, shard) == null) {
                start.add(core.reports().get(shard));
            }
        }
    }

    /** Starts its reports once its number has turned out to be no FIX name's. The caller gives the claim turns. */
    NumberClaim claimNumber(List<Cursor> cursors) {
        claim = new NumberClaim(core.context(), core.shards(), this, () -> {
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
        inputSinceNs = sinceNs;
        inputReadNs = clock.nowNs();
        if (!hasSpokenSinceAnswer) {
            tenure.onInput();
            hasSpokenSinceAnswer = tenure.hasSpokenSinceAnswer();
        }
    }

    /** Like {@link SessionTicks.Timer#onOutput}, for each ack. It reaches the timer only when a tick can go along. */
    public void onAckSent() {
        answeredNs = clock.busyNs();
        if (answeredNs - tickedNs >= SessionTicks.INTERVAL_NS) {
            timer.onOutput();
        }
    }

    /** Call it before {@link #close} if the client has ended the connection. That may be all that follows its logon's answer. */
    public void onClosedByClient() {
        tenure.onInput();
    }

    /** Has its generation journaled on a shard. The answer is {@link Client#onBarrierPassed}, or a reject or an invalid. */
    public void barrier(long request, int shard, Deadline deadline) {
        if (claim != null) {
            Deadline kept = deadline.copy();
            hold(request, false, () -> barrier(request, shard, kept));
        } else {
            tenure.onUse();
            core.barriers().start(new Barriers.Party(asker, tenure, reports, client), request, shard, deadline);
        }
    }

    /** Makes one attempt at an action, whose session is set here. Anything but a cancel is rejected once it has expired. */
    public void submit(long request, Action action, boolean resubmission, Deadline deadline) {
        submit(request, action, resubmission, deadline, null, IdTexts.NONE);
    }

    /** The same for a port that can copy the IDs' texts into the answer, if they come back with it. */
    public void submitWithTexts(long request, Action action, boolean resubmission, Deadline deadline, IdTexts ids) {
        submit(request, action, resubmission, deadline, null, ids);
    }

    /** The same for a text client's action. The naming says which order an amendment means. */
    public void submit(long request, Action action, boolean resubmission, Deadline deadline, @Nullable Naming naming) {
        submit(request, action, resubmission, deadline, naming, IdTexts.NONE);
    }

    private void submit(
            long request,
            Action action,
            boolean resubmission,
            Deadline deadline,
            @Nullable Naming naming,
            IdTexts ids) {
        if (resubmission || !sendsPlainly(request, action, deadline, naming, ids)) {
            submitAny(request, action, resubmission, deadline, naming);
        }
    }

    /**
     * Cancels resting orders of the firm. The answer is {@link Client#onMassCancelled}, or a reject, an invalid or an
     * unknown. Sending it again is always safe, and with the same mark is no repeat. Session 0 may send it too.
     */
    public void massCancel(long request, MassCancel cancel, Deadline deadline) {
        String problem = cancel.problem();
        if (problem != null) {
            invalid(request, problem);
            return;
        }
        if (is(WAITING)) {
            Deadline kept = deadline.copy();
            hold(request, false, () -> massCancel(request, cancel, kept));
            return;
        }
        if (!permissions.admitMassCancel(request, cancel, deadline)) {
            return;
        }
        List<ShardOrders> shards = core.orders().concerning(cancel.instrument());
        if (shards.stream().allMatch(shard -> shard.admitsMassCancel(this))) {
            tenure.onUse();
            long mark = cancel.mark() != 0
                    ? cancel.mark()
                    : core.context().loop().random().nextLong(1, MassCancel.MARK_LIMIT);
            ShardOrders.massCancel(
                    shards, this, request, cancel.marked(mark), core.context().answerByNs(deadline));
        } else {
            reject(request, RejectCause.OVERLOAD, null);
        }
    }

    /**
     * Finds the first outcome of an action's ID, and never sequences it. The listener may hear a failure during this
     * call. The caller checks that the account is the firm's.
     */
    public void lookUp(Action action, Lookup listener) {
        core.shardOf(action.instrument).orders.lookUp(unreported(action), listener);
    }

    /** Whether it has no name and is owed nothing, so that a new session on another core could take its place. */
    public boolean holdsNothing() {
        return !isNamed() && !feed.isSubscribed() && !queries.areUnderWay() && !awaitsMassCancels();
    }

    /** Ends the session from the adapter's side. Its attempts go on, unanswered. */
    @Override
    public void close() {
        if (isOpen()) {
            onClosed();
            feed.close();
            reports.close();
            outflow.close();
            chains.close();
            presence.close();
            whenClosed.accept(this);
        }
    }

    /** Closes it without touching the shards' streams, which are about to be replaced. */
    void forsake() {
        if (isOpen()) {
            onClosed();
        }
        feed.forsake();
        chains.close();
        presence.close();
    }

    @Override
    public long nextTurn(int shard) {
        return core.shards()[shard].orders.nextTurn();
    }

    @Override
    public boolean awaitsAnswers(int shard) {
        return awaitsMassCancels() || core.shards()[shard].orders.hasAttemptsOf(this);
    }

    /** For an adapter's own questions. */
    public Deadline deadlineFromNow() {
        return Deadline.from(core.context().loop().nanoTime());
    }

    @Override
    protected @Nullable RejectCause barTo(ActionKind kind) {
        return tenure.barTo(kind);
    }

    @Override
    public boolean disowns(int account) {
        return access.disowns(account);
    }

    @Override
    protected boolean hasAccountsKnownTo(ShardRules shard) {
        return permissions.areKnownTo(shard);
    }

    @Override
    protected void onSuccession(int shard, long holder) {
        tenure.onSuccession(shard, holder);
    }

    @Override
    protected SessionReports reports() {
        return reports;
    }

    /** Tries the plain path, which skips the checks that a session in no rare state passes anyway. */
    private boolean sendsPlainly(long request, Action action, Deadline deadline, @Nullable Naming naming, IdTexts ids) {
        if (!isPlain()
                || (trustedVersion != core.directory().logins.version() && !renewTrust())
                || action.isQuote()
                || problemOfFields(action) != null
                || !firm.owns(action.account)
                || !core.directory().instruments.has(action.instrument)) {
            return false;
        }
        return sign(action).sendPlainly(this, request, action, deadline, naming, ids);
    }

    private boolean renewTrust() {
        int version = core.directory().logins.version();
        boolean isTrusted = !access.hasEnded();
        for (Shard shard : core.shards()) {
            isTrusted &= permissions.areCurrentOn(shard.rules);
        }
        trustedVersion = isTrusted ? version : trustedVersion;
        return isTrusted;
    }

    private void submitAny(
            long request, Action action, boolean resubmission, Deadline deadline, @Nullable Naming naming) {
        if (action.isQuote()) {
            chains.onOtherUse(action);
        }
        String problem = isNamed() ? problemOf(action) : "session 0 can't send actions";
        if (problem != null) {
            invalid(request, problem);
        } else if (is(WAITING)) {
            var copy = new Action();
            copy.set(action);
            Deadline kept = deadline.copy();
            hold(request, resubmission, () -> submitAny(request, copy, resubmission, kept, naming));
        } else if (permissions.admitAction(request, action, resubmission, deadline)) {
            tenure.onUse();
            sign(action).submit(this, request, action, resubmission, deadline, naming);
        }
    }

    /** Makes the action this session's, and returns where it goes. */
    private ShardOrders sign(Action action) {
        Shard shard = core.shardOf(action.instrument);
        action.session = key;
        action.reservation = false;
        action.sender = nameOn(shard.index);
        return shard.orders;
    }

    private List<Integer> pendingTagsOf(Action name) {
        Shard shard = core.shardOf(name.instrument);
        return shard.replicas.known.featureLevel() >= FeatureLevel.PENDING_ROOT_TAGS
                ? shard.orders.tagsAt(name, this)
                : List.of();
    }

    private void tick() {
        outflow.count();
        if (outflow.isTooSlow()) {
            end(EndCause.TOO_SLOW, "the client is not reading; resume from its cursors");
            return;
        }
        feed.tick();
        client.onTick();
    }

    private void hold(long request, boolean resubmission, Runnable send) {
        boolean isHeld = claim != null ? claim.hold(request, send) : start.keep(send);
        if (!isHeld) {
            turnAway(request, resubmission, RejectCause.OVERLOAD);
        }
    }

    private @Nullable String problemOf(Action action) {
        if (tenure.owesGeneration() && action.kind != ActionKind.CANCEL) {
            return "a logon that gives its last generation must be followed by the next, before any order";
        }
        return problemOfFields(action);
    }

    private @Nullable String problemOfFields(Action action) {
        String problem = action.problem();
        if (problem == null && action.hasTerms()) {
            problem = action.terms()
                    .problem(action, core.shardOf(action.instrument).marketMicros());
        }
        return problem == null && FormerNotes.areTouchedBy(action) ? FormerNotes.KEPT_IDS : problem;
    }

    private Action unreported(Action action) {
        if (action.problem() != null) {
            throw new IllegalArgumentException(action.problem());
        }
        action.session = SessionKey.of(firmId(), 0);
        action.reservation = false;
        return action;
    }
}
