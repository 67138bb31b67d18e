package halyard.shardprotocol;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;

/** What goes before each action in a Submits message. Mutable and reused. */
public final class SubmitEntry {
    /** Room that {@link #write} and the action need. */
    public static final int MAX_ENCODED_LENGTH = 32 + Action.MAX_ENCODED_LENGTH;

    private static final int RESUBMISSION = 1;
    private static final int HAS_GRACE = 2;
    private static final int LIFE_SHIFT = 10;
    private static final int LIFE_BYTES = 3;
    private static final long MAX_LIFE = (1 << (LIFE_BYTES * Byte.SIZE)) - 1;

    /** Echoed in Reject and Repeat. */
    public long attempt;

    public boolean resubmission;
    /** The session's grace period for cancel-on-disconnect, or 0. A new order puts it in force. */
    public int graceMs;
    /** How long after the message's sentNs a new order or a replace may be sequenced. It is sent as 17 s at most. */
    public long lifeNs;

    public void write(ByteWriter out) {
        long life = Math.min(MAX_LIFE, Math.max(0, lifeNs) >> LIFE_SHIFT);
        out.writeWord(attempt, Long.BYTES);
        out.writeWord(
                life << Byte.SIZE | (resubmission ? RESUBMISSION : 0) | (graceMs == 0 ? 0 : HAS_GRACE), 1 + LIFE_BYTES);
        if (graceMs != 0) {
            out.writeVarLong(graceMs);
        }
    }

    public void read(ByteReader in) {
        attempt = in.readWord(Long.BYTES);
        long word = in.readWord(1 + LIFE_BYTES);
        resubmission = (word & RESUBMISSION) != 0;
        lifeNs = word >>> Byte.SIZE << LIFE_SHIFT;
        graceMs = (word & HAS_GRACE) == 0 ? 0 : in.readVarInt();
    }
}
