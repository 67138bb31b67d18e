package halyard.engine.matcher;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.EncodedLists;
import halyard.orders.OpenOrder;
import java.util.List;

/** The sessions of a disconnect that keep their tied orders, and those that keep their untied ones. */
public record Spared(List<Integer> tied, List<Integer> untied) {
    public static final Spared NONE = new Spared(List.of(), List.of());

    boolean includes(OpenOrder order) {
        List<Integer> sessions = order.isUntied ? untied : tied;
        return !sessions.isEmpty() && sessions.contains(order.session);
    }

    /** 0 for {@link #NONE}. */
    long hash() {
        return 31L * (tied.hashCode() - 1) + untied.hashCode() - 1;
    }

    public static Spared read(ByteReader in) {
        return new Spared(
                EncodedLists.readCounted(in, ByteReader::readVarInt),
                EncodedLists.readCounted(in, ByteReader::readVarInt));
    }

    public void write(ByteWriter out) {
        EncodedLists.writeCounted(tied, (session, to) -> to.writeVarLong(session), out);
        EncodedLists.writeCounted(untied, (session, to) -> to.writeVarLong(session), out);
    }
}
