package halyard.gateway.queries;

import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.Replicas;
import halyard.orders.FirmRequest;
import halyard.orders.FirmRequest.Verdict;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives one of a firm's risk controls to the primary of each shard that it concerns, and answers once. It first asks for any room that
 * the change needs on every shard, since it couldn't undo what some had obeyed.
 */
public final class RiskChangeCall {
    /** A shard that is silent for longer must not keep a block from the others. */
    private static final long PATIENCE_NS = 250_000_000;

    private final Session session;
    private final long request;
    private final FirmRequest change;
    private final List<Shard> shards;
    private final long answerByNs;
    private final RiskRequests.Confirmation listener;
    private final VerdictRound forecast;
    private final VerdictRound outcome;

    RiskChangeCall(
            Session session,
            long request,
            FirmRequest change,
            List<Shard> shards,
            long answerByNs,
            RiskRequests.Confirmation listener) {
        this.session = session;
        this.request = request;
        this.change = change;
        this.shards = shards;
        this.answerByNs = answerByNs;
        this.listener = listener;
        forecast = new VerdictRound(
                session, (primary, id) -> primary.requests.queryVerdict(id, primary.epoch, change), this::sendInOrder);
        outcome = new VerdictRound(
                session, (primary, id) -> primary.requests.changeRisk(id, primary.epoch, change), this::onOutcome);
    }

    void start() {
        session.unsentRiskChanges.add(this);
        if (FirmRequest.needsRoomEverywhere(change.control())) {
            forecast.start(shards, Math.min(answerByNs, shards.get(0).queries.busyNs() + PATIENCE_NS));
        } else {
            sendInOrder();
        }
    }

    private void sendInOrder() {
        ArrayDeque<RiskChangeCall> unsent = session.unsentRiskChanges;
        while (session.isOpen()
                && !unsent.isEmpty()
                && !unsent.getFirst().forecast.isUnderWay()) {
            unsent.removeFirst().send();
        }
    }

    /** If any shard has obeyed an earlier copy, the others must follow. */
    private void send() {
        if (forecast.verdicts.contains(Verdict.NO_ROOM) && !forecast.verdicts.contains(Verdict.REPEATED)) {
            session.pendingQueries--;
            refuse(forecast.failed);
        } else {
            outcome.start(shards, answerByNs);
        }
    }

    private void onOutcome() {
        session.pendingQueries--;
        if (!session.isOpen()) {
            return;
        }
        if (outcome.failed == null && !outcome.verdicts.contains(Verdict.NO_ROOM)) {
            listener.onChanged(!outcome.verdicts.contains(Verdict.DONE));
        } else if (!outcome.wasSent || (outcome.failed == null && outcome.verdicts.equals(Set.of(Verdict.NO_ROOM)))) {
            refuse(outcome.failed);
        } else {
            session.unknown(request);
        }
    }

    /** A shard that has not answered may have an earlier copy, so only a reject would then be true. */
    private void refuse(@Nullable Replicas absent) {
        if (absent == null) {
            session.client.onInvalid(
                    request, "a shard has all the limits, blocks, protections or positions that it takes");
        } else {
            session.reject(request, absent.absenceCause(), absent.trySite());
        }
    }
}
