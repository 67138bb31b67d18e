package halyard.load;

import halyard.flow.FilteredFlow;
import halyard.flow.FlowFile;
import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the flow ahead of its time, on a thread of its own, and deals each row to the queue of its seat's thread. */
final class Feeder implements Runnable {
    /** A queued row is its time in the flow, its seat, and the action. */
    static final int SEAT = Long.BYTES;

    static final int ACTION = SEAT + Integer.BYTES;

    // The types of a queued row.
    static final int FIRST_TIME = 1;
    static final int RESUBMISSION = 2;

    private static final long FULL_PAUSE_NS = 2_000_000;
    private static final int MAX_WARNINGS = 100;

    private final LoadSettings settings;
    private final FlowSource source;
    private final Seats seats;
    private final RingBuffer[] queues;
    private volatile boolean stopped;
    private volatile boolean full;
    private volatile boolean finished;
    private volatile @Nullable Throwable failure;
    private final AtomicLong queued = new AtomicLong();
    private final AtomicLong unowned = new AtomicLong();

    Feeder(LoadSettings settings, FlowSource source, Seats seats, RingBuffer[] queues) {
        this.settings = settings;
        this.source = source;
        this.seats = seats;
        this.queues = queues;
    }

    /** Whether it has read as far ahead as it can. */
    boolean isPrimed() {
        return full || finished;
    }

    boolean isFinished() {
        return finished;
    }

    long queued() {
        return queued.get();
    }

    /** Rows that the file's reader skipped, or whose account belongs to no firm. */
    long malformed() {
        return unowned.get() + (FilteredFlow.origin(source) instanceof FlowFile file ? file.malformedRows() : 0);
    }

    /** Why the flow could not be read to its end. */
    @Nullable
    Throwable failure() {
        return failure;
    }

    void stop() {
        stopped = true;
    }

    @Override
    public void run() {
        try (source) {
            feed();
        } catch (RuntimeException e) {
            failure = e;
        } finally {
            finished = true;
        }
    }

    private void feed() {
        var row = new FlowRow();
        var bytes = new UnsafeBuffer(new byte[ACTION + Action.MAX_ENCODED_LENGTH]);
        var out = new ByteWriter();
        while (!stopped && source.next(row)) {
            if (settings.dialect != null && row.action.hasTerms()) {
                throw new LoadException(
                        "line " + row.line
                                + ": stopped, because a load sends terms and quotes only over the binary protocol",
                        null);
            }
            int seat = seats.seatOf(row.action.account, row.siteOrDefault(), row.action.instrument);
            if (seat < 0) {
                if (unowned.incrementAndGet() <= MAX_WARNINGS) {
                    settings.warnings.accept("line " + row.line + ": no firm has account " + row.action.account);
                }
                continue;
            }
            bytes.putLong(0, TimeUnit.MICROSECONDS.toNanos(row.timeMicros));
            bytes.putInt(SEAT, seat);
            row.action.write(out.wrap(bytes, ACTION));
            while (!queues[seat % queues.length].write(
                    row.resubmission ? RESUBMISSION : FIRST_TIME, bytes, 0, out.offset())) {
                if (stopped) {
                    return;
                }
                full = true;
                LockSupport.parkNanos(FULL_PAUSE_NS);
            }
            queued.lazySet(queued.getPlain() + 1);
        }
    }
}
