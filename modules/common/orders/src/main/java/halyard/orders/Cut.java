package halyard.orders;

/** What another order of a step's account loses without a trade: to self-trade prevention, or to a new quote. Mutable and reused. */
public final class Cut {
    /** Just after the cut. */
    public final OpenOrder order = new OpenOrder();

    public long quantity;

    public void set(Cut other) {
        order.set(other.order);
        quantity = other.quantity;
    }

    public void write(ByteWriter out) {
        order.write(out);
        out.writeVarLong(quantity);
    }

    public void read(ByteReader in) {
        order.read(in);
        quantity = in.readVarLong();
    }
}
