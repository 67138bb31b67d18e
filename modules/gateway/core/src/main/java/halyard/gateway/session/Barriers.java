package halyard.gateway.session;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.Waitlist;
import halyard.gateway.queries.Asker;
import halyard.gateway.reports.SessionReports;
import halyard.gateway.reports.Streams;
import halyard.orders.Generation;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import org.jspecify.annotations.Nullable;

/** Has connections' generations journaled on shards, and answers once their reports have come that far.  */
final class Barriers {
    /** The parts of a session that a barrier concerns. */
    record Party(Asker asker, Tenure tenure, SessionReports reports, Client client) {}

    private static final class Call {
        final Party party;
        final Shard shard;
        final long request;
        final long answerByNs;

        @Nullable
        PassedBarrier passed;

        /** Its connection still held the shard here. */
        long heldAt;

        @Nullable
        RejectCause failure;

        Call(Party party, Shard shard, long request, long answerByNs) {
            this.party = party;
            this.shard = shard;
            this.request = request;
            this.answerByNs = answerByNs;
        }
    }

    private final Context context;
    private final Shard[] shards;
    private final Waitlist<Call> calls = new Waitlist<>(this::answer);

    Barriers(Context context, Shard[] shards) {
        this.context = context;
        this.shards = shards;
    }

    void start(Party party, long request, int shard, Deadline deadline) {
        Caller caller = party.asker.caller;
        if (shard < 0 || shard >= shards.length) {
            caller.invalid(request, "the shard must be 0 to " + (shards.length - 1));
        } else if (party.tenure.generation() == Generation.NONE) {
            caller.invalid(request, "a barrier needs its connection's generation, and a sharer or session 0 has none");
        } else if (party.asker.admit(request, shards[shard].queries)) {
            var call = new Call(party, shards[shard], request, context.answerByNs(deadline));
            calls.add(call);
            party.tenure.journalOn(call.shard, record -> onRecord(call, record));
        }
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        calls.look();
        return calls.isEmpty() ? Long.MAX_VALUE : Streams.POLL_NS;
    }

    private static void onRecord(Call call, @Nullable SessionRecord record) {
        Shard shard = call.shard;
        long own = call.party.tenure.generation();
        SessionRecord.Stored holder = record == null ? null : record.in(SessionValue.Slot.GENERATION);
        if (record == null) {
            call.failure = shard.replicas.primary() == null ? shard.replicas.absenceCause() : RejectCause.OVERLOAD;
        } else if (holder == null || holder.value().version() != own) {
            call.failure =
                    record.versionOf(SessionValue.Slot.GENERATION) < own ? RejectCause.DISK_FULL : RejectCause.OVERLOAD;
        } else {
            SessionRecord.Stored program = record.in(SessionValue.Slot.PROGRAM);
            call.heldAt = record.position();
            call.passed = new PassedBarrier(
                    shard.index,
                    shard.era(),
                    holder.position(),
                    program != null
                                    && Generation.areOfOneProgram(
                                            program.value().version(), own)
                            ? program.position()
                            : 0);
        }
    }

    /** Returns whether it is over. The answer follows the reports up to the entry, so that an action without an ack has none to come. */
    private boolean answer(Call call) {
        Caller caller = call.party.asker.caller;
        Shard shard = call.shard;
        PassedBarrier passed = call.passed;
        if (passed != null && caller.isOpen() && call.party.reports.position(shard.index) >= passed.position()) {
            if (!call.party.reports.of(shard.index).isCoveredAfter(call.heldAt)) {
                // A successor might have come unseen in between.
                call.passed = null;
                call.party.tenure.journalOn(shard, record -> onRecord(call, record));
                return false;
            }
            call.party.client.onBarrierPassed(call.request, passed);
        } else if (call.failure != null) {
            caller.reject(
                    call.request,
                    call.failure,
                    call.failure == RejectCause.UNREACHABLE ? shard.replicas.trySite() : null);
        } else if (!caller.isOpen() || shard.queries.busyNs() > call.answerByNs) {
            caller.reject(call.request, RejectCause.OVERLOAD, null);
        } else {
            return false;
        }
        call.party.asker.onAnswered();
        return true;
    }
}
