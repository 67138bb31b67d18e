package halyard.orders;

import static halyard.orders.ByteWriter.putVarLong;
import static halyard.orders.ByteWriter.putWord;

/** What matching made of one action. Mutable and reused. */
public final class Result {
    /**
     * How often the incoming orders of one entry may trade with or cut a resting order, from {@link FeatureLevel#BOUNDED_MATCHES}. The
     * whole shard waits for them, about a microsecond each.
     */
    public static final int MAX_MEETINGS = 1_000_000;

    public static final int MAX_TRAIL_LENGTH = 1 + Trail.MAX_ENCODED_LENGTH + TradedValue.MAX_ENCODED_LENGTH;
    public static final int MAX_ENCODED_LENGTH = 72 + MAX_TRAIL_LENGTH + OrderDetails.MAX_ENCODED_LENGTH;

    /** It begins an extension, which comes before all else. Outcomes from this number up are kept there. */
    private static final int EXTENDED = 0xE;

    /** It comes before the flags of a result that ends with a trail.  */
    private static final int HAS_TRAIL = 0xF;

    // In place of a BookChange, for a result that goes on to describe its order. That saves a byte on every cancel.
    private static final int DESCRIBED_REMOVED = 5;
    private static final int DESCRIBED_RESIZED = 6;

    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final BookChange[] CHANGES = BookChange.values();

    public Outcome outcome = Outcome.RESTED;
    public BookChange change = BookChange.NONE;
    /** The action's number on its instrument, from 1. */
    public long sequence;
    /**
     * The order's public name: the sequence number of the new that made it. Every new has its own sequence here. It
     * is 0 for {@link Outcome#RESERVED} and {@link Outcome#REFUSED_NO_OPEN_ORDER}, as are both quantities.
     */
    public long orderId;
    /** The order's side, or BUY when there is no order. */
    public Side side = Side.BUY;
    /** What the order has in the book after this action. */
    public long openQuantity;
    /** What the order has filled in its whole life, this action included. */
    public long filledQuantity;
    /** The fills that this action made. */
    public int fillCount;
    /** The {@link Cut}s that it made. */
    public int cutCount;

    /** If this action made fills, what the order had filled before them. Otherwise 0. */
    public long filledBefore;
    /**
     * From {@link FeatureLevel#DESCRIBED_ORDERS}, the price of an order that this amendment has cancelled or reduced. Otherwise 0:
     * any other action that changes an order names its price and quantity itself. From {@link FeatureLevel#DESCRIBED_BUSTS}, an order that
     * traded, was decremented and ended in this step has both too, as its last fill left them.
     */
    public long orderPrice;

    /** If it has an {@link #orderPrice} and was cancelled, what it had open until then. Otherwise 0. */
    public long cancelledQuantity;

    /** If a replace made fills, the session that sent the order's new. It is not encoded. */
    public int orderSession;

    /** The order's, just before this action. From format 5, it also exists if the action made fills. */
    public final Trail trail = new Trail();

    /** Of all the order's fills, this action's included. */
    public final TradedValue value = new TradedValue();

    /** The order's, after this action. */
    public final OrderDetails details = new OrderDetails();

    /** Begins the result of a step, in which nothing has happened yet. */
    public void begin(long stepSequence) {
        sequence = stepSequence;
        change = BookChange.NONE;
        orderId = 0;
        side = Side.BUY;
        openQuantity = 0;
        filledQuantity = 0;
        fillCount = 0;
        cutCount = 0;
        filledBefore = 0;
        orderPrice = 0;
        cancelledQuantity = 0;
        trail.clear(0);
        value.setZero();
        details.clear();
    }

    /** Whether it has more than a result of format 5 could hold. */
    public boolean isExtended() {
        return details.exists || cutCount > 0 || outcome.ordinal() >= EXTENDED;
    }

    public void write(ByteWriter out) {
        boolean extended = isExtended();
        if (extended) {
            writeExtension(out);
        }
        byte[] base = out.base();
        long at = putWord(base, out.open(), HAS_TRAIL, trail.exists ? 1 : 0);
        int described = change == BookChange.REMOVED ? DESCRIBED_REMOVED : DESCRIBED_RESIZED;
        int changeCode = orderPrice == 0 || extended ? change.ordinal() : described;
        at = putWord(base, at, (extended ? 0 : outcome.ordinal()) | changeCode << 4 | side.ordinal() << 7, 1);
        at = putVarLong(base, at, sequence);
        at = putVarLong(base, at, orderId == 0 ? 0 : sequence - orderId + 1);
        at = putVarLong(base, at, changeCode == DESCRIBED_REMOVED ? cancelledQuantity : openQuantity);
        if (changeCode >= DESCRIBED_REMOVED) {
            at = putVarLong(base, at, orderPrice);
        }
        long filled = filledQuantity << 1 | (fillCount > 0 ? 1 : 0);
        at = filled == 0 ? putWord(base, at, 0, 1) : putVarLong(base, at, filled);
        if (fillCount > 0) {
            at = putVarLong(base, at, fillCount);
            at = putVarLong(base, at, filledBefore);
        }
        if (trail.exists) {
            at = trail.put(base, at);
            if (fillCount > 0) {
                at = value.put(base, at);
            }
        }
        out.close(at);
    }

    /** Passes over a result. If it has fills, a trail or an extension, it stops anywhere and returns false. */
    public static boolean skipIfUnfilled(ByteReader in) {
        if (!skipToFilled(in)) {
            return false;
        }
        boolean hasFills = (in.peekByte() & 1) != 0;
        in.skipVarLongs(1);
        return !hasFills;
    }

    /** Like {@link #skipIfUnfilled}, but also false if the order has filled anything before or met its own account, or an ID was reserved. */
    public static boolean skipIfUneventful(ByteReader in) {
        int outcome = in.peekByte() & 0xF;
        return outcome != Outcome.RESERVED.ordinal()
                && outcome != Outcome.CANCELLED_SELF_TRADE.ordinal()
                && skipToFilled(in)
                && in.readByte() == 0;
    }

    private static boolean skipToFilled(ByteReader in) {
        int flags = in.readByte();
        if (flags == HAS_TRAIL || flags == EXTENDED) {
            return false;
        }
        in.skipVarLongs(changeCodeIn(flags) >= DESCRIBED_REMOVED ? 4 : 3);
        return true;
    }

    public void read(ByteReader in) {
        if (in.peekByte() == EXTENDED) {
            readExtended(in);
        } else {
            cutCount = 0;
            details.clear();
            readUsualPart(in);
        }
    }

    private void writeExtension(ByteWriter out) {
        byte[] base = out.base();
        long at = putWord(base, out.open(), EXTENDED, 1);
        at = putWord(base, at, outcome.ordinal() << 1 | (details.exists ? 1 : 0), 1);
        at = putVarLong(base, at, cutCount);
        at = putVarLong(base, at, orderPrice);
        out.close(putVarLong(base, at, cancelledQuantity));
        if (details.exists) {
            details.write(out);
        }
    }

    private void readExtended(ByteReader in) {
        in.readByte();
        int head = in.readByte();
        cutCount = in.readVarInt();
        long price = in.readVarLong();
        long cancelled = in.readVarLong();
        if ((head & 1) != 0) {
            details.read(in);
        } else {
            details.clear();
        }
        readUsualPart(in);
        outcome = ByteReader.constant(OUTCOMES, head >>> 1);
        orderPrice = price;
        cancelledQuantity = cancelled;
    }

    private void readUsualPart(ByteReader in) {
        int flags = in.readByte();
        boolean hasTrail = flags == HAS_TRAIL;
        flags = hasTrail ? in.readByte() : flags;
        outcome = ByteReader.constant(OUTCOMES, flags & 0xF);
        side = flags < 0x80 ? Side.BUY : Side.SELL;
        sequence = in.readVarLong();
        long age = in.readVarLong();
        orderId = age == 0 ? 0 : sequence - age + 1;
        readChange(changeCodeIn(flags), in);
        long filled = in.readVarLong();
        filledQuantity = filled >>> 1;
        fillCount = (filled & 1) == 0 ? 0 : in.readVarInt();
        filledBefore = fillCount == 0 ? 0 : in.readVarLong();
        if (hasTrail) {
            trail.read(in);
        } else {
            trail.clear(fillCount == 0 ? filledQuantity : filledBefore);
        }
        if (fillCount == 0) {
            value.set(trail.value);
        } else if (hasTrail) {
            value.read(in);
        } else {
            value.setUnknown();
        }
    }

    private void readChange(int code, ByteReader in) {
        long quantity = in.readVarLong();
        boolean removed = code == DESCRIBED_REMOVED;
        openQuantity = removed ? 0 : quantity;
        cancelledQuantity = removed ? quantity : 0;
        if (removed || code == DESCRIBED_RESIZED) {
            change = removed ? BookChange.REMOVED : BookChange.RESIZED;
            orderPrice = in.readVarLong();
        } else {
            change = ByteReader.constant(CHANGES, code);
            orderPrice = 0;
        }
    }

    private static int changeCodeIn(int flags) {
        return flags >> 4 & 7;
    }
}
