package halyard.orders;

import static halyard.orders.ByteWriter.putVarLong;

/** One trade against a resting order, the maker. Mutable and reused. */
public final class Fill {
    public static final int MAX_ENCODED_LENGTH = 96 + Trail.MAX_ENCODED_LENGTH + OrderDetails.MAX_ENCODED_LENGTH;

    /** It comes before the price of a fill that ends with a trail. No price is 0. */
    private static final int HAS_TRAIL = 0;

    /** Likewise before the quantity, and followed by the details. */
    private static final int HAS_DETAILS = 0;

    public long price;
    public long quantity;
    public long makerOrderId;
    public int makerAccount;
    /** The session that sent the maker's new. */
    public int makerSession;

    public final ClientId makerId = new ClientId();
    /** What the maker has left after this fill. */
    public long makerOpenQuantity;
    /** What the maker has filled in its whole life, this fill included. */
    public long makerFilledQuantity;

    /** The maker's, just before this fill. */
    public final Trail makerTrail = new Trail();

    /** The maker's, just after this fill. */
    public final OrderDetails makerDetails = new OrderDetails();

    /** The maker's own limit. Only in an uncross is it not the trade's price. */
    public long makerPrice() {
        return makerDetails.exists ? makerDetails.price : price;
    }

    public void set(Fill other) {
        price = other.price;
        quantity = other.quantity;
        makerOrderId = other.makerOrderId;
        makerAccount = other.makerAccount;
        makerSession = other.makerSession;
        makerId.set(other.makerId);
        makerOpenQuantity = other.makerOpenQuantity;
        makerFilledQuantity = other.makerFilledQuantity;
        makerTrail.set(other.makerTrail);
        makerDetails.set(other.makerDetails);
    }

    public void write(ByteWriter out) {
        if (makerTrail.exists) {
            out.writeByte(HAS_TRAIL);
        }
        out.writeVarLong(price);
        if (makerDetails.exists) {
            out.writeByte(HAS_DETAILS);
            makerDetails.write(out);
        }
        byte[] base = out.base();
        long at = putVarLong(base, out.open(), quantity);
        at = putVarLong(base, at, makerOrderId);
        at = putVarLong(base, at, makerAccount);
        at = putVarLong(base, at, makerSession);
        at = makerId.put(base, at);
        at = putVarLong(base, at, makerOpenQuantity);
        out.close(putVarLong(base, at, makerFilledQuantity - quantity));
        if (makerTrail.exists) {
            makerTrail.write(out);
        }
    }

    public void read(ByteReader in) {
        price = in.readVarLong();
        boolean hasTrail = price == HAS_TRAIL;
        price = hasTrail ? in.readVarLong() : price;
        quantity = in.readVarLong();
        if (quantity == HAS_DETAILS) {
            makerDetails.read(in);
            quantity = in.readVarLong();
        } else {
            makerDetails.clear();
        }
        makerOrderId = in.readVarLong();
        makerAccount = in.readVarInt();
        makerSession = in.readVarInt();
        makerId.read(in);
        makerOpenQuantity = in.readVarLong();
        makerFilledQuantity = in.readVarLong() + quantity;
        if (hasTrail) {
            makerTrail.read(in);
        } else {
            makerTrail.clear(makerFilledQuantity - quantity);
        }
    }
}
