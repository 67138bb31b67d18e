package halyard.orders;

import static halyard.orders.ByteWriter.putVarLong;
import static halyard.orders.ByteWriter.putWord;

/** A resting or parked order, as queries and checkpoints see it. Mutable and reused. */
public final class OpenOrder {
    public static final int MAX_ENCODED_LENGTH = 112 + Trail.MAX_ENCODED_LENGTH + OrderDetails.MAX_ENCODED_LENGTH;

    public static final long UNDESCRIBED = -1;

    /** In a query, in place of an order ID: any open side that a quote has set, or kept from an earlier one. */
    public static final long ANY_SIDE = Long.MAX_VALUE;

    public int instrument;
    public int account;
    public int session;
    public final ClientId clientId = new ClientId();
    /** See {@link Result#orderId}. */
    public long orderId;
    /** The sequence number at which it joined its price level, or a higher number if that one was given out. Lower trades first. */
    public long priority;

    public Side side = Side.BUY;
    public boolean postOnly;
    public boolean forTheDay;
    /** See {@link Action#ties}. All orders from before {@link FeatureLevel#SEEN_GUARDS} are tied. */
    public boolean isUntied;

    public long price;
    public long openQuantity;
    public long filledQuantity;
    /** Only of an ending that has its {@link #price}: what the order had open until then. */
    public long cancelledQuantity = UNDESCRIBED;

    /** Likewise only of an ending. */
    public boolean hasExpired;

    /** Likewise. If so, only the order's own events tell its latest ID, and whether it expired. */
    public boolean mayBeUnindexed;

    public final Trail trail = new Trail();

    /** They exist if it has terms. */
    public final OrderDetails details = new OrderDetails();

    public TimeInForce timeInForce() {
        if (forTheDay) {
            return postOnly ? TimeInForce.DAY_POST : TimeInForce.DAY;
        }
        return postOnly ? TimeInForce.POST : TimeInForce.GTC;
    }

    /** Copies what {@link #write} would. */
    void set(OpenOrder other) {
        instrument = other.instrument;
        account = other.account;
        session = other.session;
        clientId.set(other.clientId);
        orderId = other.orderId;
        priority = other.priority;
        side = other.side;
        postOnly = other.postOnly;
        forTheDay = other.forTheDay;
        isUntied = other.isUntied;
        price = other.price;
        openQuantity = other.openQuantity;
        filledQuantity = other.filledQuantity;
        trail.set(other.trail);
        details.set(other.details);
    }

    public void write(ByteWriter out) {
        byte[] base = out.base();
        long at = putWord(
                base,
                out.open(),
                side.ordinal()
                        | (postOnly ? 2 : 0)
                        | (forTheDay ? 4 : 0)
                        | (trail.exists ? 8 : 0)
                        | (details.exists ? 16 : 0)
                        | (isUntied ? 32 : 0),
                1);
        at = putVarLong(base, at, instrument);
        at = putVarLong(base, at, account);
        at = putVarLong(base, at, session);
        at = clientId.put(base, at);
        at = putVarLong(base, at, orderId);
        at = putVarLong(base, at, priority - orderId);
        at = putVarLong(base, at, price);
        at = putVarLong(base, at, openQuantity);
        out.close(putVarLong(base, at, filledQuantity));
        if (trail.exists) {
            trail.write(out);
        }
        if (details.exists) {
            details.write(out);
        }
    }

    public void read(ByteReader in) {
        int flags = in.readByte();
        side = (flags & 1) == 0 ? Side.BUY : Side.SELL;
        postOnly = (flags & 2) != 0;
        forTheDay = (flags & 4) != 0;
        isUntied = (flags & 32) != 0;
        instrument = in.readVarInt();
        account = in.readVarInt();
        session = in.readVarInt();
        clientId.read(in);
        orderId = in.readVarLong();
        priority = orderId + in.readVarLong();
        price = in.readVarLong();
        openQuantity = in.readVarLong();
        filledQuantity = in.readVarLong();
        if ((flags & 8) != 0) {
            trail.read(in);
        } else {
            trail.clear(filledQuantity);
        }
        if ((flags & 16) != 0) {
            details.read(in);
        } else {
            details.clear();
        }
    }

    /** Of an order that has ended, a replica gives at most the value of its fills, then its latest ID, then for a bust or an expiry its price and size, and last a mark if it expired. */
    public void readEnding(ByteReader in) {
        trail.latestId.clear();
        if (in.hasMore()) {
            trail.value.read(in);
        }
        if (in.hasMore()) {
            trail.latestId.read(in);
        }
        if (in.hasMore()) {
            price = in.readVarLong();
            cancelledQuantity = in.readVarLong();
        }
        hasExpired = in.hasMore() && in.readByte() != 0;
    }
}
