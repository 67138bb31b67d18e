package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * How a text client named an order: the ID that it gave, then the ID which that request named, and so on back through the
 * requests that had no ack. A replica finds the order with a {@link NameResolver}. Mutable and reused.
 */
public final class NameList {
    public static final int MAX_NAMES = 8;

    public static final long UNDATED = Long.MIN_VALUE;
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH = (MAX_NAMES + 2) * (41 + ClientId.MAX_ENCODED_LENGTH);

    private static final int SIZE_MASK = 15;
    private static final int CUT = 16;
    private static final int HAS_EXPECTED = 32;
    private static final int HAS_ROOT = 64;

    /** What had surely been sequenced by a time on the gateway's clock. */
    public interface Dates {
        Stamp stampAt(long gatewayNs);

        /** It is more exact, but only a primary knows it, and only of its last seconds. */
        default long positionAt(long gatewayNs) {
            return 0;
        }
    }

    /** An ID, and when it was named. What was sequenced with it later may be another request. */
    static final class Name {
        final ClientId id = new ClientId();
        boolean hasLimits;
        long byPosition;
        long amendmentByPosition;

        /** On the gateway's monotonic clock. */
        long namedNs;
        /** All up to this stamp had been sequenced by then. */
        Stamp byStamp = Stamp.NONE;
        /** The request that was named is an amendment, so the time counts only for an amendment. */
        boolean isOfAmendment;

        private void set(ClientId newId, boolean limited, long position, long gatewayNs) {
            id.set(newId);
            hasLimits = limited;
            byPosition = position;
            amendmentByPosition = position;
            namedNs = gatewayNs;
            byStamp = Stamp.NONE;
            isOfAmendment = false;
        }
    }

    /** The chain goes on past the last name. */
    public boolean isCut;
    /** The first ID of the order that the gateway checked the request against, or empty. */
    public final ClientId expected = new ClientId();
    /** The ID that the chain began with, or empty. A first name that leads there needs no look at the others. */
    public final ClientId root = new ClientId();

    private final List<Name> names = new ArrayList<>();
    private int size;

    public int size() {
        return size;
    }

    public ClientId idAt(int index) {
        return get(index).id;
    }

    public void clear() {
        size = 0;
        isCut = false;
        expected.clear();
        root.clear();
    }

    /** Adds a name that counts whenever it was sequenced. A list that is full is cut instead. */
    public void add(ClientId id) {
        add(id, false, 0, UNDATED);
    }

    /** The same for one that is sure to count only if it was sequenced by this position or this time at the gateway. */
    public void add(ClientId id, long byPosition, long namedNs) {
        add(id, true, byPosition, namedNs);
    }

    /** Says of the name that was just added that a new order with it is in time only by its position. */
    public void dateOnlyAmendment() {
        if (!isCut) {
            get(size - 1).isOfAmendment = true;
        }
    }

    /** Widens the limits of the dated names to what {@code dates} proves. The gateway does so, and then the primary. */
    public void date(Dates dates) {
        for (int i = 0; i < size; i++) {
            Name name = get(i);
            if (name.namedNs != UNDATED) {
                name.byStamp = name.byStamp.orLater(dates.stampAt(name.namedNs));
                name.amendmentByPosition = Math.max(name.byPosition, dates.positionAt(name.namedNs));
                name.byPosition = name.isOfAmendment ? name.byPosition : name.amendmentByPosition;
            }
        }
    }

    public void set(NameList other) {
        size = 0;
        for (int i = 0; i < other.size; i++) {
            Name name = other.get(i);
            add(name.id, name.hasLimits, name.byPosition, name.namedNs);
            get(i).amendmentByPosition = name.amendmentByPosition;
            get(i).isOfAmendment = name.isOfAmendment;
            get(i).byStamp = name.byStamp;
        }
        isCut = other.isCut;
        expected.set(other.expected);
        root.set(other.root);
    }

    public void write(ByteWriter out) {
        out.writeByte(
                size | (isCut ? CUT : 0) | (expected.isEmpty() ? 0 : HAS_EXPECTED) | (root.isEmpty() ? 0 : HAS_ROOT));
        if (!expected.isEmpty()) {
            expected.write(out);
        }
        if (!root.isEmpty()) {
            root.write(out);
        }
        for (int i = 0; i < size; i++) {
            Name name = get(i);
            name.id.write(out);
            out.writeByte(name.hasLimits ? 1 : 0);
            if (name.hasLimits) {
                out.writeWord(name.byPosition, Long.BYTES);
                out.writeWord(name.amendmentByPosition, Long.BYTES);
                out.writeWord(name.namedNs, Long.BYTES);
                out.writeByte(name.isOfAmendment ? 1 : 0);
                name.byStamp.write(out);
            }
        }
    }

    /** Throws {@link MalformedDataException}. */
    public void read(ByteReader in) {
        int head = in.readByte();
        if ((head & SIZE_MASK) > MAX_NAMES) {
            throw new MalformedDataException("a list has too many names");
        }
        clear();
        isCut = (head & CUT) != 0;
        if ((head & HAS_EXPECTED) != 0) {
            expected.read(in);
        }
        if ((head & HAS_ROOT) != 0) {
            root.read(in);
        }
        while (size < (head & SIZE_MASK)) {
            Name name = next();
            name.id.read(in);
            // Any of them may be journaled.
            if (!name.id.hasValidText()) {
                throw new MalformedDataException("a name must unpack to 1 to 36 printable ASCII characters");
            }
            name.hasLimits = in.readByte() != 0;
            name.byPosition = name.hasLimits ? in.readWord(Long.BYTES) : 0;
            name.amendmentByPosition = name.hasLimits ? in.readWord(Long.BYTES) : 0;
            name.namedNs = name.hasLimits ? in.readWord(Long.BYTES) : UNDATED;
            name.isOfAmendment = name.hasLimits && in.readByte() != 0;
            name.byStamp = name.hasLimits ? Stamp.read(in) : Stamp.NONE;
        }
    }

    Name get(int index) {
        return names.get(index);
    }

    private void add(ClientId id, boolean hasLimits, long byPosition, long namedNs) {
        if (size == MAX_NAMES) {
            isCut = true;
        } else {
            next().set(id, hasLimits, byPosition, namedNs);
        }
    }

    private Name next() {
        if (size == names.size()) {
            names.add(new Name());
        }
        return names.get(size++);
    }
}
