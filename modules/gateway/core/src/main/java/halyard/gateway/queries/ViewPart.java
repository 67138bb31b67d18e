package halyard.gateway.queries;

import halyard.orders.ByteReader;
import halyard.orders.OpenOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Part of a shard's open orders and sequence numbers at one position. Mutable and reused. */
public final class ViewPart {
    private static final int CAPACITY = 512;

    public final Sequences sequences = new Sequences();
    public int shard;
    public long position;
    /** Set in a snapshot. */
    public int era;

    public boolean first;
    public boolean last;
    public int orderCount;

    private final List<OpenOrder> orders = new ArrayList<>();

    public OpenOrder order(int index) {
        return orders.get(index);
    }

    /** Replaces the contents with as many of the encoded sequences as fit. */
    public void readSequences(ByteReader in) {
        clear();
        while (in.hasMore() && !sequences.isFull()) {
            sequences.add(in.readVarInt(), in.readVarLong());
        }
    }

    /** Replaces the contents with as many of the encoded orders as are wanted and fit. */
    public void readOrders(ByteReader in, Predicate<OpenOrder> wanted) {
        clear();
        while (in.hasMore() && !isFull()) {
            OpenOrder order = addOrder();
            order.read(in);
            orderCount -= wanted.test(order) ? 0 : 1;
        }
    }

    public boolean isFull() {
        return orderCount == CAPACITY;
    }

    /** For the caller to fill in. */
    public OpenOrder addOrder() {
        if (orderCount == orders.size()) {
            orders.add(new OpenOrder());
        }
        return orders.get(orderCount++);
    }

    public void clear() {
        sequences.clear();
        orderCount = 0;
    }
}
