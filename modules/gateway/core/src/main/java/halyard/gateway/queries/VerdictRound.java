package halyard.gateway.queries;

import halyard.gateway.base.Caller;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.FirmRequest.Verdict;
import halyard.orders.RejectCause;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Gathers the verdicts of some shards' primaries on a firm's request. */
final class VerdictRound {
    final Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
    boolean wasSent;

    /** Of a shard that has not decided. */
    @Nullable
    Replicas failed;

    private final Caller caller;
    private final ObjLongConsumer<ReplicaLink> question;
    private final Runnable onEnded;
    private int unanswered;

    VerdictRound(Caller caller, ObjLongConsumer<ReplicaLink> question, Runnable onEnded) {
        this.caller = caller;
        this.question = question;
        this.onEnded = onEnded;
    }

    void start(List<Queries> shards, long answerByNs) {
        unanswered = shards.size();
        shards.forEach(shard -> shard.start(new Part(shard.replicas), answerByNs));
    }

    boolean isUnderWay() {
        return unanswered > 0;
    }

    private final class Part extends Query {
        private final Replicas replicas;

        Part(Replicas replicas) {
            super(VerdictRound.this.caller);
            this.replicas = replicas;
        }

        @Override
        public @Nullable ReplicaLink addressee(Replicas all) {
            return all.primary();
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            wasSent = true;
            question.accept(Objects.requireNonNull(replica), id);
        }

        @Override
        public void onVerdict(Verdict verdict) {
            verdicts.add(verdict);
            if (verdict == Verdict.NOT_OWNED) {
                failed = replicas; // One of the two copies of the directory is about to catch up.
            }
            end();
        }

        @Override
        public void onFailed(RejectCause cause) {
            failed = replicas;
            end();
        }

        private void end() {
            finish();
            if (--unanswered == 0) {
                onEnded.run();
            }
        }
    }
}
