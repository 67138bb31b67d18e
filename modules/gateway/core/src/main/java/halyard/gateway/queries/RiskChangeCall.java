package halyard.gateway.queries;

import halyard.gateway.uplink.Replicas;
import halyard.orders.FirmRequest;
import halyard.orders.FirmRequest.Verdict;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives one of a firm's risk controls to the primary of each shard that it concerns, and answers once. It first asks for any room that
 * the change needs on every shard, since it couldn't undo what some had obeyed.
 */
public final class RiskChangeCall {
    /** Hears that a change is final on every shard that it concerns. */
    public interface Confirmation {
        /** In a repeat they all had it already, so nothing was changed now */
        void onChanged(boolean repeat);
    }

    /** A shard that is silent for longer must not keep a block from the others. */
    private static final long PATIENCE_NS = 250_000_000;

    private final Asker asker;
    /** Its session's. They go to the shards in the order that they came. */
    private final ArrayDeque<RiskChangeCall> unsent;

    private final long request;
    private final FirmRequest change;
    private final List<Queries> shards;
    private final long answerByNs;
    private final Confirmation listener;
    private final VerdictRound forecast;
    private final VerdictRound outcome;

    RiskChangeCall(
            Asker asker,
            ArrayDeque<RiskChangeCall> unsent,
            long request,
            FirmRequest change,
            List<Queries> shards,
            long answerByNs,
            Confirmation listener) {
        this.asker = asker;
        this.unsent = unsent;
        this.request = request;
        this.change = change;
        this.shards = shards;
        this.answerByNs = answerByNs;
        this.listener = listener;
        forecast = new VerdictRound(
                asker.caller,
                (primary, id) -> primary.requests.queryVerdict(id, primary.epoch, change),
                this::sendInOrder);
        outcome = new VerdictRound(
                asker.caller, (primary, id) -> primary.requests.changeRisk(id, primary.epoch, change), this::onOutcome);
    }

    void start() {
        unsent.add(this);
        if (FirmRequest.needsRoomEverywhere(change.control())) {
            forecast.start(shards, Math.min(answerByNs, shards.get(0).busyNs() + PATIENCE_NS));
        } else {
            sendInOrder();
        }
    }

    private void sendInOrder() {

        while (asker.caller.isOpen()
                && !unsent.isEmpty()
                && !unsent.getFirst().forecast.isUnderWay()) {
            unsent.removeFirst().send();
        }
    }

    /** If any shard has obeyed an earlier copy, the others must follow. */
    private void send() {
        if (asker.caller.disownsAll()) {
            asker.reject(request, RejectCause.OVERLOAD, null);
        } else if (forecast.verdicts.contains(Verdict.NO_ROOM) && !forecast.verdicts.contains(Verdict.REPEATED)) {
            asker.onAnswered();
            refuse(forecast.failed);
        } else {
            outcome.start(shards, answerByNs);
        }
    }

    private void onOutcome() {
        asker.onAnswered();
        if (!asker.caller.isOpen()) {
            return;
        }
        if (outcome.failed == null && !outcome.verdicts.contains(Verdict.NO_ROOM)) {
            listener.onChanged(!outcome.verdicts.contains(Verdict.DONE));
        } else if (!outcome.wasSent || (outcome.failed == null && outcome.verdicts.equals(Set.of(Verdict.NO_ROOM)))) {
            refuse(outcome.failed);
        } else {
            asker.caller.unknown(request);
        }
    }

    /** A shard that has not answered may have an earlier copy, so only a reject would then be true. */
    private void refuse(@Nullable Replicas absent) {
        if (absent == null) {
            asker.caller.invalid(request, "a shard has all the limits, blocks, protections or positions that it takes");
        } else {
            asker.caller.reject(request, absent.absenceCause(), absent.trySite());
        }
    }
}
