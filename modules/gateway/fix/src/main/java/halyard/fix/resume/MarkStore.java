package halyard.fix.resume;

import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.orders.Lookup;
import halyard.gateway.core.session.Notes;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.RejectCause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One session's marks on one shard and account. Each is a cancel of nothing, whose own ID counts the marks from 1 with no gap, and
 * whose other ID is the mark's text. So the latest is found by a search over IDs, and no engine knows of marks.
 */
final class MarkStore {
    /** A mark, with its own entry's position, era and time. */
    record Stored(Mark mark, long at, int era, long timeMicros) {}

    private static final int PROBES = 16;
    private static final long UNBOUNDED = Long.MAX_VALUE;
    private static final long RETRY_NS = 20_000_000;
    private static final Mark FROM_THE_START = new Mark(0, 0, 1, 0);

    private final SessionContext context;
    private final Session session;
    private final int account;
    private final int instrument;
    private final String stem;
    private long latestNumber;
    private long firstMissing = UNBOUNDED;
    private @Nullable Stored latest;
    private long writtenAt = Session.NO_POSITION;
    private int asked;
    private long retryNs;
    private boolean metFullDisk;

    MarkStore(SessionContext context, Session session, int account, int instrument) {
        this.context = context;
        this.session = session;
        this.account = account;
        this.instrument = instrument;
        stem = Notes.stemOfMarks(
                context.login().firm(),
                context.logon().dropCopy(),
                context.logon().session());
    }

    /** Searches on if it must. Returns whether {@link #latest} is known, so that {@link #write} may be called. */
    boolean isReady() {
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
                session.lookUp(named(number, FROM_THE_START), new Answer(number, null));
            }
        }
        return false;
    }

    @Nullable
    Stored latest() {
        return latest;
    }

    /** The position of the last mark that this object has written, or {@link Session#NO_POSITION}. */
    long writtenAt() {
        return writtenAt;
    }

    boolean hasMetFullDisk() {
        return metFullDisk;
    }

    /** If another connection has written meanwhile, this comes to nothing, and the search goes on from there. */
    void write(Mark mark) {
        session.keep(named(latestNumber + 1, mark), new Answer(latestNumber + 1, mark));
    }

    private Action named(long number, Mark mark) {
        return Notes.of(account, instrument, stem + number, mark.text());
    }

    private final class Answer implements Lookup {
        private final long number;
        private final @Nullable Mark written;

        Answer(long number, @Nullable Mark written) {
            this.number = number;
            this.written = written;
            asked++;
        }

        @Override
        public void onFound(EventReader event) {
            String text = event.action.refId.toString();
            boolean ours = written != null && written.text().equals(text);
            if (number > latestNumber) {
                latestNumber = number;
                Mark mark = Objects.requireNonNullElse(Mark.parse(text), FROM_THE_START);
                latest = new Stored(mark, event.position, Era.of(event.epoch), event.timeMicros);
            }
            if (ours) {
                writtenAt = event.position;
                firstMissing = number + 1;
            } else if (firstMissing <= number) {
                firstMissing = UNBOUNDED;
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
            metFullDisk |= cause == RejectCause.DISK_FULL;
            retryNs = context.core().awakeNs() + RETRY_NS;
            done();
        }

        private void done() {
            asked--;
            context.stir().run();
        }
    }
}
