package halyard.orders;

/** One trade against a resting order, the maker. Mutable and reused. */
public final class Fill {
    public static final int MAX_ENCODED_LENGTH = 96;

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

    public void write(ByteWriter out) {
        out.writeVarLong(price);
        out.writeVarLong(quantity);
        out.writeVarLong(makerOrderId);
        out.writeVarLong(makerAccount);
        out.writeVarLong(makerSession);
        makerId.write(out);
        out.writeVarLong(makerOpenQuantity);
        out.writeVarLong(makerFilledQuantity - quantity);
    }

    public void read(ByteReader in) {
        price = in.readVarLong();
        quantity = in.readVarLong();
        makerOrderId = in.readVarLong();
        makerAccount = in.readVarInt();
        makerSession = in.readVarInt();
        makerId.read(in);
        makerOpenQuantity = in.readVarLong();
        makerFilledQuantity = in.readVarLong() + quantity;
    }
}
