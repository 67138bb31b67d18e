package halyard.gateway.orders;

import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.runtime.FairShare;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard's actions by their client IDs. To a replica these
 * are resubmissions. Their numbers are negative, which tells their answers from those for the {@link Router}.
 * Cancels may wait for them, so a firm gets only its {@link FairShare} of the places.
 */
final class Lookups {

    private record Asked(Attempt attempt, Lookup listener, ReplicaLink link, int reconnects) {}

    private final Context context;
    private final Replicas replicas;
    private final Map<Long, Asked> asked = new LinkedHashMap<>();
    private final FairShare places;
    private long lastNumber = -1;

    Lookups(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        places = new FairShare(context.settings().queries());
    }

    static boolean owns(long number) {
        return number < 0;
    }

    /** Any replica may answer a hit, and the nearest is quickest. Only the primary's miss counts. */
    void find(Action action, Lookup listener) {
        ask(attemptAt(action), listener, replicas.index());
    }

    void onRepeat(long number, RepeatedGroup group) {
        Asked answered = take(number);
        if (answered != null) {
            answered.listener.onFound(group.first());
        }
    }

    /** A replica answers a lookup that misses with {@code NO_PRIMARY}. */
    void onReject(long number, RejectCause cause) {
        Asked answered = take(number);
        if (answered == null) {
            return;
        }
        if (cause != RejectCause.NO_PRIMARY) {
            answered.listener.onFailed(cause);
        } else if (answered.link.equals(replicas.primary())) {
            answered.listener.onMissing();
        } else {
            ask(answered.attempt, answered.listener, replicas.primary());
        }
    }

    void work() {
        if (!asked.isEmpty()) {
            asked.values().removeIf(this::failsNow);
        }
    }

    private @Nullable Asked take(long number) {
        Asked answered = asked.remove(number);
        if (answered != null) {
            places.release(firmOf(answered.attempt));
        }
        return answered;
    }

    private static int firmOf(Attempt attempt) {
        return SessionKey.firm(attempt.action.session);
    }

    private boolean failsNow(Asked waiting) {
        boolean lost = waiting.link.reconnects != waiting.reconnects || !waiting.link.isServing();
        boolean late = context.clock().busyNs() > waiting.attempt.answerByNs;
        if (lost || late) {
            places.release(firmOf(waiting.attempt));
            waiting.listener.onFailed(lost ? replicas.absenceCause() : RejectCause.OVERLOAD);
        }
        return lost || late;
    }

    private Attempt attemptAt(Action action) {
        var attempt = new Attempt(0);
        attempt.action.set(action);
        attempt.epoch = Attempt.LOOKUP;
        attempt.resubmission = true;
        attempt.answerByNs = context.clock().busyNs() + Deadline.ANSWER_NS;
        return attempt;
    }

    private boolean ask(Attempt attempt, Lookup listener, @Nullable ReplicaLink link) {
        if (link == null) {
            listener.onFailed(replicas.absenceCause());
            return false;
        }
        if (!places.hasRoomFor(firmOf(attempt))
                || link.requests.backlog() > context.settings().replicaBacklogBytes()) {
            listener.onFailed(RejectCause.OVERLOAD);
            return false;
        }
        attempt.number = --lastNumber;
        places.take(firmOf(attempt));
        asked.put(attempt.number, new Asked(attempt, listener, link, link.reconnects));
        link.requests.submit(attempt, context.loop().nanoTime());
        return true;
    }
}
