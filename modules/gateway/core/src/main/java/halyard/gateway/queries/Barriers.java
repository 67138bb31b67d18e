package halyard.gateway.queries;

import halyard.gateway.reports.Streams;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.Generation;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has connections' generations journaled on one shard. Behind that entry, the shard takes only cancels from earlier ones. */
public final class Barriers {
    /** A barrier's answer: the positions of its connection's generation, and of its program's first. */
    public record Passed(int shard, int era, long position, long programPosition) {}

    private static final class Call {
        final Session session;
        final long request;
        final long answerByNs;

        @Nullable
        Passed passed;
        /** Its connection still held the shard here. */
        long heldAt;

        @Nullable
        RejectCause failure;

        Call(Session session, long request, long answerByNs) {
            this.session = session;
            this.request = request;
            this.answerByNs = answerByNs;
        }
    }

    private final Shard shard;
    private final List<Call> calls = new ArrayList<>();

    public Barriers(Shard shard) {
        this.shard = shard;
    }

    /** For a client that has no barriers, and so gets no answer. It tries until the shard has the generation or a higher one. */
    public void claim(Session session) {
        if (session.isOpen()) {
            session.tenure.onUse();
            write(session, record -> {
                if (record == null || holderIn(record) < session.tenure.generation()) {
                    shard.records.retryLater(session, () -> claim(session));
                }
            });
        }
    }

    /** The session has counted it among its pending queries. */
    void start(Session session, long request, long answerByNs) {
        var call = new Call(session, request, answerByNs);
        calls.add(call);
        write(session, record -> onRecord(call, record));
    }

    /** Returns how long it can wait for its next turn. */
    public long work() {
        if (!calls.isEmpty()) {
            calls.removeIf(this::answer);
        }
        return calls.isEmpty() ? Long.MAX_VALUE : Streams.POLL_NS;
    }

    private void write(Session session, SessionRecords.Listener listener) {
        shard.records.write(SessionValue.generation(session.key, session.tenure.generation()), record -> {
            if (record != null) {
                session.tenure.onHolder(shard.index, holderIn(record));
            }
            listener.onRecord(record);
        });
    }

    private void onRecord(Call call, @Nullable SessionRecord record) {
        long own = call.session.tenure.generation();
        SessionRecord.Stored holder = record == null ? null : record.in(SessionValue.Slot.GENERATION);
        if (record == null) {
            call.failure = shard.replicas.primary() == null ? shard.replicas.absenceCause() : RejectCause.OVERLOAD;
        } else if (holder == null || holder.value().version() != own) {
            call.failure = holderIn(record) < own ? RejectCause.DISK_FULL : RejectCause.OVERLOAD;
        } else {
            SessionRecord.Stored program = record.in(SessionValue.Slot.PROGRAM);
            call.heldAt = record.position();
            call.passed = new Passed(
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
        Session session = call.session;
        Passed passed = call.passed;
        if (passed != null && session.isOpen() && session.reportPosition(shard.index) >= passed.position) {
            if (!session.reports(shard.index).isCoveredAfter(call.heldAt)) {
                // A successor might have come unseen in between.
                call.passed = null;
                write(session, record -> onRecord(call, record));
                return false;
            }
            session.client.onBarrierPassed(call.request, passed);
        } else if (call.failure != null) {
            session.reject(
                    call.request,
                    call.failure,
                    call.failure == RejectCause.UNREACHABLE ? shard.replicas.trySite() : null);
        } else if (!session.isOpen() || shard.queries.busyNs() > call.answerByNs) {
            session.reject(call.request, RejectCause.OVERLOAD, null);
        } else {
            return false;
        }
        session.pendingQueries--;
        return true;
    }

    private static long holderIn(SessionRecord record) {
        return record.versionOf(SessionValue.Slot.GENERATION);
    }
}
