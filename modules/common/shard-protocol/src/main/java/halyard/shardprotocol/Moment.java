package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;

/** A reading of a gateway's monotonic clock, with the ID of that clock. */
public record Moment(long clockId, long clockNs) {
    /** Two monotonic clocks drift apart by less than one part in this many. */
    public static final long DRIFT_PARTS = 1000;

    /** A client may name any number, and nothing may overflow. */
    private static final long MAX_NS = Long.MAX_VALUE / 4;

    public Moment {
        clockNs = Math.max(-MAX_NS, Math.min(clockNs, MAX_NS));
    }

    public static Moment read(ByteReader in) {
        return new Moment(in.readWord(Long.BYTES), in.readWord(Long.BYTES));
    }

    public void write(ByteWriter out) {
        out.writeWord(clockId, Long.BYTES);
        out.writeWord(clockNs, Long.BYTES);
    }
}
