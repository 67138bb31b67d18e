package halyard.shardprotocol;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;

/**
 * What the journal says of one ID. It means an order if it is that order's new, or an amendment that was journaled behind
 * that new. Mutable and reused.
 */
public final class Meaning {
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH = 32 + ClientId.MAX_ENCODED_LENGTH;
    /** In place of a session, for an action whose tag and position say nothing of when it was sent. */
    public static final int UNORDERED = -1;

    public enum Kind {
        /** The answer is not at hand. */
        PENDING,
        UNUSED,
        /** It was sequenced, and will never mean an order. */
        NO_ORDER,
        ORDER
    }

    private static final Kind[] KINDS = Kind.values();

    public Kind kind = Kind.PENDING;
    /** Only for {@link Kind#ORDER}. */
    public final ClientId firstId = new ClientId();

    // Of the action that has the ID.
    public int session = UNORDERED;
    public int attemptTag;
    public long position;

    /** A cancel may pass a change of connections. A sharer's tag, or a quote's, is not the holder's count. */
    public static int orderedSessionOf(Action action) {
        return action.isShared || action.kind == ActionKind.CANCEL || action.isQuote() ? UNORDERED : action.session;
    }

    public boolean isOrder() {
        return kind == Kind.ORDER;
    }

    /** The sender is then to be set, if it is wanted. */
    public void setOrder(ClientId order) {
        kind = Kind.ORDER;
        firstId.set(order);
        session = UNORDERED;
    }

    public void setSender(int orderedSession, int tag, long sequencedAt) {
        session = orderedSession;
        attemptTag = tag;
        position = sequencedAt;
    }

    public void set(Meaning other) {
        kind = other.kind;
        firstId.set(other.firstId);
        setSender(other.session, other.attemptTag, other.position);
    }

    public void write(ByteWriter out) {
        out.writeByte(kind.ordinal());
        if (isOrder()) {
            firstId.write(out);
            out.writeWord(session, Integer.BYTES);
            out.writeWord(attemptTag, Integer.BYTES);
            out.writeWord(position, Long.BYTES);
        }
    }

    public void read(ByteReader in) {
        kind = ByteReader.constant(KINDS, in.readByte());
        if (isOrder()) {
            firstId.read(in);
            setSender((int) in.readWord(Integer.BYTES), (int) in.readWord(Integer.BYTES), in.readWord(Long.BYTES));
        }
    }
}
