package halyard.gateway.core.queries;

import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.gateway.core.uplink.Replicas;
import halyard.orders.FirmRequest;
import halyard.orders.RejectCause;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives one of a firm's risk controls to the primary of each shard that it concerns, and answers once. */
final class RiskChangeCall {
    private final Session session;
    private final long request;
    private final FirmRequest change;
    private final RiskRequests.Confirmation listener;
    private final Set<FirmRequest.Verdict> verdicts = EnumSet.noneOf(FirmRequest.Verdict.class);
    private int unanswered;
    private boolean wasSent;
    private @Nullable Replicas failed;

    RiskChangeCall(Session session, long request, FirmRequest change, RiskRequests.Confirmation listener) {
        this.session = session;
        this.request = request;
        this.change = change;
        this.listener = listener;
    }

    void start(List<Shard> shards, long answerByNs) {
        unanswered = shards.size();
        shards.forEach(shard -> shard.queries.start(new Part(shard), answerByNs));
    }

    private void onPartEnded() {
        if (--unanswered > 0) {
            return;
        }
        session.pendingQueries--;
        if (!session.isOpen()) {
            return;
        }
        if (verdicts.contains(FirmRequest.Verdict.NO_ROOM)) {
            session.client.onInvalid(
                    request,
                    "a shard has all the limits, blocks, protections or positions that it takes; any others have obeyed");
        } else if (failed == null) {
            listener.onChanged(!verdicts.contains(FirmRequest.Verdict.DONE));
        } else if (wasSent) {
            session.unknown(request);
        } else {
            session.reject(request, failed.absenceCause(), failed.trySite());
        }
    }

    private final class Part extends Query {
        private final Replicas replicas;

        Part(Shard shard) {
            replicas = shard.replicas;
        }

        @Override
        public int firm() {
            return change.firm();
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public boolean isAbandoned() {
            return !session.isOpen();
        }

        @Override
        public @Nullable ReplicaLink addressee(Replicas all) {
            return all.primary();
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            wasSent = true;
            to.changeRisk(id, Objects.requireNonNull(replica).epoch, change);
        }

        @Override
        public void onVerdict(FirmRequest.Verdict verdict) {
            finish();
            verdicts.add(verdict);
            if (verdict == FirmRequest.Verdict.NOT_OWNED) {
                failed = replicas; // One of the two copies of the directory is about to catch up.
            }
            onPartEnded();
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            failed = replicas;
            onPartEnded();
        }
    }
}
