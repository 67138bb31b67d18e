package halyard.simulator;

import halyard.check.CallerNotes;
import halyard.check.RecordWriter;
import halyard.client.Ack;
import halyard.client.AttemptObserver;
import halyard.client.Backoff;
import halyard.client.BookSnapshot;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Disconnect;
import halyard.client.Failure;
import halyard.client.FeedListener;
import halyard.client.FeedUpdate;
import halyard.client.GatewayAddress;
import halyard.client.HistoryChange;
import halyard.client.Listing;
import halyard.client.Reply;
import halyard.client.Retries;
import halyard.client.Subscription;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A session on the real client library, with its default patience, and a caller that submits again what the library gives
 * back. All that it submits, sends and sees goes into the venue's record.
 */
final class SimulatedClient implements ClientListener, AttemptObserver, FeedListener {
    /** What a submission ended in, and the world's time then. */
    record Answer(
            long timeNs, int epoch, long position, long sequence, long orderId, Outcome outcome, boolean repeat) {}

    /** An order that the venue cancelled. */
    record VenueCancel(long timeNs, String order, CancelCause cause) {}

    /** An action without its last answer. */
    private static final class Call {
        final Action action = new Action();
        boolean idWasUsed;
        int failures;

        @SuppressWarnings("NullAway.Init") // Set when it is sent.
        CallAudit.Call latest;
    }

    final Site site;
    final List<VenueCancel> venueCancels = new ArrayList<>();
    /** Why the venue refused its cursors, which fails the run unless a loss was accepted. */
    final List<String> refusals = new ArrayList<>();

    final List<HistoryChange> historyChanges = new ArrayList<>();

    private final SimulatedVenue venue;
    private final ArrayDeque<StatusAudit> statusAudits = new ArrayDeque<>();
    private final FakeLoop loop;
    private final Long2ObjectHashMap<Answer> answers = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Failure> failures = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Call> calls = new Long2ObjectHashMap<>();
    private final Retries retries;
    private final CallerNotes notes;
    private final SendOrderAudit sendOrder;
    private final ResendAudit resends = new ResendAudit();
    private final int session;
    private final boolean sharesSession;
    private final ClientCore core;
    private @Nullable Listing listing;
    private long nextTag;
    private int rejects;
    private boolean subscribed;
    private boolean vanished;

    /** {@code retries} says what the caller and the library send again between them. */
    SimulatedClient(SimulatedVenue venue, RecordWriter record, ClientSettings settings, Retries retries) {
        this.retries = retries;
        this.venue = venue;
        site = settings.home();
        loop = venue.world.newLoop("client-" + settings.session(), site.ordinal());
        Loop recorded = record.recorderFor(loop).clientLoop();
        notes = CallerNotes.of(recorded);
        sendOrder = new SendOrderAudit(venue.venue.shardCount(), venue.tally);
        core = new ClientCore(recorded, retries == Retries.NONE ? settings.withRetries(retries) : settings, this, this);
        session = settings.session();
        sharesSession = session % 3 == 2;
        if (sharesSession) {
            core.shareSession();
        }
        loop.start(self -> core);
    }

    ClientCore core() {
        return core;
    }

    long wallMicros() {
        return loop.wallMicros();
    }

    /** Returns the tag to ask {@link #answerTo} with. */
    long submit(Action action, boolean idWasUsed) {
        long tag = nextTag++;
        var call = new Call();
        call.action.set(action);
        call.idWasUsed = idWasUsed;
        calls.put(tag, call);
        send(tag, call);
        return tag;
    }

    /** Actions that have no last answer, and still may get one. */
    int outstanding() {
        return core.isClosed() ? 0 : calls.size();
    }

    private void send(long tag, Call call) {
        resends.onSubmit(tag, call.action);
        call.latest = venue.calls.onCall(this, session, call.action);
        if (!(call.idWasUsed ? core.resubmit(call.action, tag) : core.submit(call.action, tag))) {
            throw new SimulationFailure("a client's window is full");
        }
        notes.onSubmitted(call.action, !call.idWasUsed, 0);
        loop.wake();
    }

    private void later(long pauseNs, Runnable retry) {
        venue.world.after(pauseNs, () -> {
            if (!core.isClosed() && !vanished) {
                retry.run();
            }
        });
    }

    /** The answer comes later, to {@code then}. */
    void massCancel(MassCancel cancel, Consumer<MassCancelResult> then) {
        core.massCancel(cancel, new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult result) {
                venue.tally.add(Milestone.MASS_CANCEL_REPEAT, result.repeat() ? 1 : 0);
                then.accept(result);
            }

            @Override
            public void onFailure(Failure failure) {
                if (failure.kind() == Failure.Kind.INVALID) {
                    throw new SimulationFailure(cancel + " failed: " + failure.reason());
                }
                later(0, () -> massCancel(cancel, then));
            }
        });
    }

    /** Its process ends, and its connection with it. */
    void leave() {
        core.close();
        loop.wake();
    }

    /** Its machine stops without a word. */
    void vanish() {
        vanished = true;
        loop.pause();
    }

    void subscribe(Subscription subscription) {
        noteFeedPositions();
        subscribed = true;
        statusAudits.add(new StatusAudit(subscription, venue.venue.shardCount()));
        core.subscribe(subscription, this);
        loop.wake();
    }

    /** One for each subscription that it has made. */
    Collection<StatusAudit> statusAudits() {
        noteFeedPositions();
        return statusAudits;
    }

    private void noteFeedPositions() {
        if (subscribed) {
            statusAudits.getLast().reach(core::feedPosition);
        }
    }

    /** The position up to which its reports, and any feed, have all come. */
    long streamPosition(int shard) {
        return Math.min(core.reportPosition(shard), subscribed ? core.feedPosition(shard) : Long.MAX_VALUE);
    }

    @Nullable
    Answer answerTo(long tag) {
        return answers.get(tag);
    }

    @Nullable
    Failure failureOf(long tag) {
        return failures.get(tag);
    }

    boolean knowsSymbol(String symbol) {
        return listing != null && listing.instrumentsBySymbol().containsKey(symbol);
    }

    /** How many attempts were rejected, whether or not they were sent again. */
    int rejects() {
        return rejects;
    }

    @Override
    public void onAcked(long tag, Ack ack) {
        var answer = new Answer(
                venue.world.nowNs(), ack.epoch, ack.position, ack.sequence, ack.orderId, ack.outcome, ack.repeat);
        notes.onAnswered(ack.account, ack.instrument, ack.clientId, false);
        Objects.requireNonNull(calls.remove(tag)).latest.onAcked(ack);
        if (ack.repeat) {
            resends.onRepeat(tag);
        }
        answers.put(tag, answer);
        venue.onAcked(ack, answer);
    }

    @Override
    public void onReport(Ack ack) {
        if (ack.cancelCause != CancelCause.NONE) {
            venueCancels.add(new VenueCancel(venue.world.nowNs(), ack.refId.toString(), ack.cancelCause));
        }
    }

    @Override
    public void onConnected(GatewayAddress gateway, Listing latest) {
        listing = latest;
        sendOrder.onConnected(sharesSession);
    }

    @Override
    public void onListing(Listing latest) {
        listing = latest;
    }

    @Override
    public void onAttempt(long tag, Action action, int attempt, boolean resubmission) {
        sendOrder.onAttempt(tag, action);
        if (sharesSession) {
            resends.onAttempt(tag, action);
        }
        Objects.requireNonNull(calls.get(tag)).latest.onAttempt(action);
    }

    @Override
    public void onUnknown(long tag, Action action, int attempt) {
        sendOrder.onUnknown(tag);
        Objects.requireNonNull(calls.get(tag)).latest.onUnknown(sharesSession);
    }

    @Override
    public void onAnyAck(Ack ack) {
        sendOrder.onAck(ack);
    }

    @Override
    public void onReject(long tag, Action action, int attempt, RejectCause cause) {
        sendOrder.onReject(tag);
        resends.onReject(tag);
        rejects++;
        venue.tally.add(Milestone.OVERLOAD_REJECT, cause == RejectCause.OVERLOAD ? 1 : 0);
        venue.tally.add(Milestone.DISK_FULL_REJECT, cause == RejectCause.DISK_FULL ? 1 : 0);
        venue.tally.add(Milestone.RATE_LIMIT_REJECT, cause == RejectCause.RATE_LIMIT ? 1 : 0);
    }

    @Override
    public void onFailed(long tag, Action action, Failure failure) {
        if (failure.kind() == Failure.Kind.INVALID) {
            throw new SimulationFailure(action + " was called invalid: " + failure.reason());
        }
        boolean unknown = failure.kind() == Failure.Kind.UNKNOWN;
        notes.onAnswered(action.account, action.instrument, action.clientId, unknown);
        Call call = Objects.requireNonNull(calls.get(tag));
        call.latest.onFailed(failure);
        call.idWasUsed |= unknown;
        if (retries == Retries.ALL || (retries == Retries.IN_DOUBT && call.idWasUsed)) {
            later(Backoff.afterNs(++call.failures, failure.retryAfterMs()), () -> send(tag, call));
        } else {
            calls.remove(tag);
            failures.put(tag, failure);
        }
    }

    @Override
    public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
        venue.tally.add(Milestone.LATE_SNAPSHOT, books.isEmpty() ? 0 : 1);
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        statusAudits.getLast().onSnapshot(shard, position, restricted);
    }

    @Override
    public void onStatusChange(StatusChange change) {
        statusAudits.getLast().onChange(change);
    }

    @Override
    public void onUpdate(FeedUpdate update) {} // The check reads the feed from the record.

    @Override
    public void onHistoryChanged(HistoryChange change) {
        historyChanges.add(change);
    }

    @Override
    public void onRefused(String reason) {
        if (!venue.isLossAccepted()) {
            throw new SimulationFailure("a client was refused: " + reason);
        }
        refusals.add(reason);
    }

    @Override
    public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
        loop.log("leaves " + gateway + ": " + disconnect);
        if (disconnect.cause() == Disconnect.Cause.FAULTY) {
            throw new SimulationFailure("gateway " + gateway + " broke the protocol: " + disconnect.reason());
        }
    }
}
