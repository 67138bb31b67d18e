package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import java.util.concurrent.TimeUnit;

/** Bounds on when a client's program started, on a gateway's monotonic clock. */
public record ProgramStart(long clockId, long earliestNs, long latestNs) {
    /** A client may name any age, and nothing may overflow. */
    private static final long MAX_NS = Long.MAX_VALUE / 4;

    public static final ProgramStart UNKNOWN = new ProgramStart(0, -MAX_NS, MAX_NS);

    public ProgramStart {
        earliestNs = Math.max(-MAX_NS, Math.min(earliestNs, MAX_NS));
        latestNs = Math.max(earliestNs, Math.min(latestNs, MAX_NS));
    }

    /** From a message that was written between two times. An age below 1 means that it gave none. */
    public static ProgramStart ofAge(long clockId, long ageMicros, long sinceNs, long readNs) {
        if (ageMicros <= 0) {
            return new ProgramStart(clockId, -MAX_NS, readNs);
        }
        long ageNs = Math.min(TimeUnit.MICROSECONDS.toNanos(ageMicros), MAX_NS);
        long errorNs = ageNs / Moment.DRIFT_PARTS + TimeUnit.MILLISECONDS.toNanos(1);
        return new ProgramStart(clockId, sinceNs - ageNs - errorNs, readNs - ageNs + errorNs);
    }

    /** False unless that is certain. */
    public boolean isAfter(ProgramStart other) {
        return clockId == other.clockId && earliestNs > other.latestNs;
    }

    public static ProgramStart read(ByteReader in) {
        return new ProgramStart(in.readWord(Long.BYTES), in.readWord(Long.BYTES), in.readWord(Long.BYTES));
    }

    public void write(ByteWriter out) {
        out.writeWord(clockId, Long.BYTES);
        out.writeWord(earliestNs, Long.BYTES);
        out.writeWord(latestNs, Long.BYTES);
    }
}
