package halyard.orders;

import org.jspecify.annotations.Nullable;

/**
 * What an order's amendments and fills have left behind that its terms don't show. With it, a report can be made from one
 * event, by a reader that has not seen the order's others. Mutable and reused.
 */
public final class Trail {
    public static final int MAX_ENCODED_LENGTH = TradedValue.MAX_ENCODED_LENGTH + ClientId.MAX_ENCODED_LENGTH;

    /** No ID starts with it. */
    private static final int NO_ID = 0;

    /** False if the order has had no amendment or fill since its shard's first epoch of format 5. */
    public boolean exists;

    /** Of the last amendment that changed the order since then, or empty. */
    public final ClientId latestId = new ClientId();

    /** Of all its fills. It is not known if some came before that epoch. */
    public final TradedValue value = new TradedValue();

    /** For an order that has none. */
    public void clear(long filledQuantity) {
        exists = false;
        latestId.clear();
        if (filledQuantity == 0) {
            value.setZero();
        } else {
            value.setUnknown();
        }
    }

    public void set(Trail other) {
        exists = other.exists;
        latestId.set(other.latestId);
        value.set(other.value);
    }

    /** It must exist. */
    public void write(ByteWriter out) {
        out.close(put(out.base(), out.open()));
    }

    /** See {@link ByteWriter#putWord}. An empty ID is packed as {@link #NO_ID}. */
    long put(byte @Nullable [] base, long at) {
        return latestId.put(base, value.put(base, at));
    }

    public void read(ByteReader in) {
        exists = true;
        value.read(in);
        if (in.peekByte() == NO_ID) {
            in.readByte();
            latestId.clear();
        } else {
            latestId.read(in);
        }
    }
}
