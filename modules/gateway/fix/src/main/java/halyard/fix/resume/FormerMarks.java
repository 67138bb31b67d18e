package halyard.fix.resume;

import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.orders.Lookup;
import halyard.gateway.core.session.FormerNotes;
import halyard.gateway.core.session.Session;
import halyard.orders.RejectCause;
import org.jspecify.annotations.Nullable;

/** Finds the last mark that a release before 0.3.0 kept on one shard and account. Their IDs count from 1 with no gap. */
final class FormerMarks {
    private static final int PROBES = 16;
    private static final long UNBOUNDED = Long.MAX_VALUE;
    private static final long RETRY_NS = 20_000_000;

    private final SessionContext context;
    private final Session session;
    private final int account;
    private final int instrument;
    private final String stem;
    private long latestNumber;
    private long firstMissing = UNBOUNDED;
    private MarkStore.@Nullable Stored latest;
    private int asked;
    private long retryNs;

    FormerMarks(SessionContext context, Session session, int account, int instrument) {
        this.context = context;
        this.session = session;
        this.account = account;
        this.instrument = instrument;
        stem = FormerNotes.stemOfMarks(
                session.firmId(), context.logon().dropCopy(), context.logon().session());
    }

    /** Searches on if it must. Returns whether {@link #latest} is known. */
    boolean find() {
        if (asked > 0 || context.core().awakeNs() < retryNs) {
            return false;
        }
        if (firstMissing == latestNumber + 1) {
            return true;
        }
        long from = latestNumber;
        long to = firstMissing;
        long stride = Math.max(1, (to - from) / PROBES);
        for (int i = 1; i <= PROBES; i++) {
            long number = from + (to == UNBOUNDED ? 1L << (2 * (i - 1)) : i * stride);
            if (number < to) {
                session.lookUp(FormerNotes.probe(account, instrument, stem + number), new Answer(number));
            }
        }
        return false;
    }

    MarkStore.@Nullable Stored latest() {
        return latest;
    }

    private final class Answer implements Lookup {
        private final long number;

        Answer(long number) {
            this.number = number;
            asked++;
        }

        @Override
        public void onFound(EventReader event) {
            if (number > latestNumber) {
                latestNumber = number;
                latest = MarkStore.Stored.of(
                        event.action.refId.toString(), event.position, event.epoch, event.timeMicros);
            }
            done();
        }

        @Override
        public void onMissing() {
            if (number > latestNumber) {
                firstMissing = Math.min(firstMissing, number);
            }
            done();
        }

        @Override
        public void onFailed(RejectCause cause) {
            retryNs = context.core().awakeNs() + RETRY_NS;
            done();
        }

        private void done() {
            asked--;
            context.stir().run();
        }
    }
}
