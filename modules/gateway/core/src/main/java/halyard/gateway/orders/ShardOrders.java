package halyard.gateway.orders;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.reports.Streams;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Naming;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One shard's actions, mass cancels and lookups: the way in for sessions, and for what the replicas say of them. */
public final class ShardOrders {
    public final QuoteDates quoteDates;

    private final Dispatch dispatch;
    private final Router router;
    private final Admission admission;
    private final Acks acks;
    private final MassCancels massCancels;
    private final Lookups lookups;

    /** {@code isConnected} says whether a session has a connection in this core. */
    public ShardOrders(Context context, CoreOrders core, ShardRules rules, Streams streams, IntPredicate isConnected) {
        quoteDates = new QuoteDates(streams::position);
        dispatch = new Dispatch(context, rules.replicas, rules.index, core.rates);
        router = new Router(context, rules, dispatch, quoteDates);
        admission = new Admission(context, rules, core, dispatch, router);
        acks = new Acks(context.loop(), core, dispatch, streams, isConnected);
        massCancels = new MassCancels(context, rules, dispatch.sessionOrderQueue, router);
        lookups = new Lookups(context, rules.replicas);
    }

    /**
     * Sends a well-formed action of a {@linkplain Sender#isPlain plain} session's that is no quote and no resubmission. Returns false,
     * having done nothing, if it needs {@link #submit} after all.
     */
    public boolean sendPlainly(
            Sender sender, long request, Action action, Deadline deadline, @Nullable Naming naming, IdTexts ids) {
        return admission.sendPlainly(sender, request, action, deadline, naming, ids);
    }

    /** Takes any action that its session has admitted. */
    public void submit(
            Sender sender,
            long request,
            Action action,
            boolean resubmission,
            Deadline deadline,
            @Nullable Naming naming) {
        admission.submit(sender, request, action, resubmission, deadline, naming);
        admission.review();
    }

    /** Whether {@link #massCancel} would have room for one more of the sender's. */
    public boolean admitsMassCancel(Sender sender) {
        return massCancels.admits(sender);
    }

    /** The cancel must be marked, and the deadline on the busy clock. */
    public static void massCancel(
            List<ShardOrders> shards, Sender sender, long request, MassCancel cancel, long answerByNs) {
        var call = new MassCancelCall(sender, request, cancel, shards.size(), answerByNs);
        shards.forEach(shard -> shard.massCancels.submit(call));
    }

    public void lookUp(Action action, Lookup listener) {
        lookups.find(action, listener);
    }

    /** Actions and mass cancels that come from now on have later turns. */
    public long nextTurn() {
        return dispatch.sessionOrderQueue.nextTurn();
    }

    public boolean hasAttemptsOf(Sender sender) {
        return dispatch.attempts.hasAnyOf(sender);
    }

    /** The tags of the sender's unanswered attempts with the action's session, scope and ID, oldest first. */
    public List<Integer> tagsAt(Action action, Sender sender) {
        return dispatch.attempts.tagsAt(action, sender);
    }

    /** Returns how long it can wait for its next turn. */
    public long work() {
        long waitNs = router.work();
        lookups.work();
        waitNs = Math.min(waitNs, massCancels.work());
        admission.review();
        return waitNs;
    }

    /** Call it when the primary or the credit may have changed. */
    public void serveBacklog() {
        router.serveBacklog();
        admission.review();
    }

    /** The primary of that epoch has named a successor. */
    public void onHandover(int endedEpoch) {
        router.onHandover(endedEpoch);
        admission.review();
    }

    /** The stream, read without a gap, has left earlier epochs behind. */
    public void onEpochStart(int epoch) {
        router.onEpochStart(epoch);
        admission.review();
    }

    public void onHolder(int session, long generation) {
        massCancels.onHolder(session, generation);
    }

    public void onReject(ReplicaLink from, long number, RejectCause cause) {
        if (MassCancels.owns(number)) {
            massCancels.onReject(number);
        } else if (Lookups.owns(number)) {
            lookups.onReject(number, cause);
        } else {
            router.onReject(from, number, cause);
            admission.review();
        }
    }

    public void onAmbiguous(long number) {
        router.onAmbiguous(number);
    }

    public void onUndecided(long number) {
        if (Lookups.owns(number)) {
            lookups.onReject(number, RejectCause.OVERLOAD);
        } else {
            router.onUndecided(number);
        }
    }

    public void onDiskIsBusy(long number) {
        if (!Lookups.owns(number)) {
            router.onDiskIsBusy(number);
            admission.review();
        }
    }

    public void onOpenAmong(long request, DirectBuffer flags) {
        router.onOpenAmong(request, flags);
    }

    public void onRepeat(long number, RepeatedGroup group) {
        if (MassCancels.owns(number)) {
            massCancels.onRepeat(number, group.first());
        } else if (Lookups.owns(number)) {
            lookups.onRepeat(number, group);
        } else {
            acks.onRepeat(number, group);
        }
    }

    /** Gives the sessions of up to so many plain attempts whose acks should come next, and returns how many. */
    public int expect(int[] sessions, int most) {
        return dispatch.attempts.ring.expect(sessions, most);
    }

    /** Hears each step of the live stream, which lies in the buffer from {@code start}, before its reports go. */
    public void beforeReports(EventReader event, DirectBuffer buffer, int start) {
        acks.beforeReports(event, buffer, start);
    }

    /** Sends a session's report of an action, from the live stream or a replay. */
    public void report(Sender sender, EventReader event) {
        acks.report(sender, event);
    }

    /** Hears each event of the live stream, after its reports. */
    public void onEvent(EventReader event, DirectBuffer buffer, int start) {
        if (event.kind == EventKind.CONTROL) {
            massCancels.onEvent(event);
        } else {
            acks.onEvent(event, buffer, start);
        }
    }

    /** The live stream leaves out some fills of its latest step. */
    public void onFillsOmitted() {
        acks.onFillsOmitted();
    }

    /** A session that was behind has been sent this action's ack. */
    public void onLateAck(EventReader event) {
        acks.onLateAck(event);
    }
}
