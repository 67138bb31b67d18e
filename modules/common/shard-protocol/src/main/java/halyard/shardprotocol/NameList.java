package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.FeatureLevel;
import halyard.orders.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * How a text client named an order: the ID that it gave, then the ID which that request named, and so on back through the
 * requests that had no ack. A replica finds the order with a {@link NameResolver}. Mutable and reused.
 */
public final class NameList {
    public static final int MAX_NAMES = 8;
    public static final int MAX_LEFT_OUT = 8;

    public static final long UNDATED = Long.MIN_VALUE;
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH =
            (MAX_NAMES + 2) * (72 + ClientId.MAX_ENCODED_LENGTH) + MAX_LEFT_OUT * (2 + ClientId.MAX_ENCODED_LENGTH);

    private static final int SIZE_MASK = 15;
    private static final int CUT = 16;
    private static final int HAS_EXPECTED = 32;
    private static final int HAS_ROOT = 64;
    private static final int EXPECTS_NO_ORDER = 128;

    // In the byte that follows a name.
    private static final int HAS_LIMITS = 1;
    /** Only from a primary to its own matcher. */
    private static final int HAS_ESTIMATE = 2;

    private static final int HAS_LEFT_OUT = 4;

    /** What had surely been sequenced by a time on the gateway's clock. */
    public interface Dates {
        Stamp stampAt(long gatewayNs);

        /** It is more exact, but only a primary knows it, and only of its last seconds. */
        default long positionAt(long gatewayNs) {
            return 0;
        }
    }

    /** How far the shard had come when an ID was named. */
    static final class Limits {
        long byPosition;
        long amendmentByPosition;
        Stamp byStamp = Stamp.NONE;

        private void set(long position, long amendmentPosition, Stamp stamp) {
            byPosition = position;
            amendmentByPosition = amendmentPosition;
            byStamp = stamp;
        }

        private void set(Limits other) {
            set(other.byPosition, other.amendmentByPosition, other.byStamp);
        }

        private void widen(Dates dates, Name name) {
            long position = Math.max(byPosition, dates.positionAt(name.namedNs));
            set(name.isOfAmendment ? byPosition : position, position, byStamp.orLater(dates.stampAt(name.namedNs)));
        }
    }

    /** An ID, and when it was named. What was sequenced with it later may be another request. */
    static final class Name {
        final ClientId id = new ClientId();
        boolean hasLimits;
        final Limits proven = new Limits();

        /** On the gateway's monotonic clock. */
        long namedNs;

        boolean hasEstimate;
        /** It may be late by half of what a link's directions differ. */
        final Limits estimate = new Limits();
        /** The request that was named is an amendment, so the time counts only for an amendment. */
        boolean isOfAmendment;

        /** The chain's IDs between this name and the next. Each was unused after it was named, so no use of it counts. */
        final List<ClientId> leftOut = new ArrayList<>();

        private void set(ClientId newId, boolean limited, long position, long gatewayNs) {
            id.set(newId);
            hasLimits = limited;
            proven.set(position, position, Stamp.NONE);
            namedNs = gatewayNs;
            hasEstimate = false;
            isOfAmendment = false;
        }
    }

    /** The chain goes on past the last name. */
    public boolean isCut;
    /** The first ID of the order that the gateway checked the request against, or empty. */
    public final ClientId expected = new ClientId();
    /** That order had yet to come, so nothing was checked. It is sent from feature level 7. */
    public boolean expectsNoOrder;

    /** The ID that the chain began with, or empty. A first name that leads there needs no date. */
    public final ClientId root = new ClientId();

    private final List<Name> names = new ArrayList<>();
    private int size;
    private int leftOutCount;

    public int size() {
        return size;
    }

    public ClientId idAt(int index) {
        return get(index).id;
    }

    public void clear() {
        size = 0;
        leftOutCount = 0;
        isCut = false;
        expected.clear();
        expectsNoOrder = false;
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

    /** Says that the chain goes on through an ID that can't name its order. The list keeps that very object, if it has room. */
    public void leaveOut(ClientId id) {
        if (leftOutCount < MAX_LEFT_OUT) {
            get(size - 1).leftOut.add(id);
            leftOutCount++;
        }
    }

    /** Drops what a replica of that level could not read. */
    public void fitToLevel(int featureLevel) {
        if (featureLevel < FeatureLevel.LEFT_OUT_NAMES) {
            names.forEach(name -> name.leftOut.clear());
            leftOutCount = 0;
        }
    }

    /** Widens the limits of the dated names to what {@code dates} proves. The gateway does so, and then the primary. */
    public void date(Dates dates) {
        for (int i = 0; i < size; i++) {
            Name name = get(i);
            if (name.namedNs != UNDATED) {
                name.proven.widen(dates, name);
            }
        }
    }

    /** Adds likelier limits to the proven ones. */
    public void estimate(Dates dates) {
        for (int i = 0; i < size; i++) {
            Name name = get(i);
            name.hasEstimate = name.namedNs != UNDATED;
            if (name.hasEstimate) {
                name.estimate.set(name.proven);
                name.estimate.widen(dates, name);
            }
        }
    }

    public void set(NameList other) {
        clear();
        for (int i = 0; i < other.size; i++) {
            Name name = other.get(i);
            add(name.id, name.hasLimits, 0, name.namedNs);
            get(i).proven.set(name.proven);
            get(i).isOfAmendment = name.isOfAmendment;
            get(i).hasEstimate = name.hasEstimate;
            get(i).estimate.set(name.estimate);
            for (int j = 0; j < name.leftOut.size(); j++) {
                leaveOut(name.leftOut.get(j));
            }
        }
        isCut = other.isCut;
        expected.set(other.expected);
        expectsNoOrder = other.expectsNoOrder;
        root.set(other.root);
    }

    public void write(ByteWriter out) {
        out.writeByte(size
                | (isCut ? CUT : 0)
                | (expectsNoOrder ? EXPECTS_NO_ORDER : 0)
                | (expected.isEmpty() ? 0 : HAS_EXPECTED)
                | (root.isEmpty() ? 0 : HAS_ROOT));
        if (!expected.isEmpty()) {
            expected.write(out);
        }
        if (!root.isEmpty()) {
            root.write(out);
        }
        for (int i = 0; i < size; i++) {
            Name name = get(i);
            name.id.write(out);
            out.writeByte((name.hasLimits ? HAS_LIMITS : 0)
                    | (name.hasEstimate ? HAS_ESTIMATE : 0)
                    | (name.leftOut.isEmpty() ? 0 : HAS_LEFT_OUT));
            if (name.hasLimits) {
                out.writeWord(name.proven.byPosition, Long.BYTES);
                out.writeWord(name.proven.amendmentByPosition, Long.BYTES);
                out.writeWord(name.namedNs, Long.BYTES);
                out.writeByte(name.isOfAmendment ? 1 : 0);
                name.proven.byStamp.write(out);
            }
            if (name.hasEstimate) {
                out.writeWord(name.estimate.byPosition, Long.BYTES);
                out.writeWord(name.estimate.amendmentByPosition, Long.BYTES);
                name.estimate.byStamp.write(out);
            }
            if (!name.leftOut.isEmpty()) {
                out.writeByte(name.leftOut.size());
                name.leftOut.forEach(id -> id.write(out));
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
        expectsNoOrder = (head & EXPECTS_NO_ORDER) != 0;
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
            int parts = in.readByte();
            name.hasLimits = (parts & HAS_LIMITS) != 0;
            name.proven.byPosition = name.hasLimits ? in.readWord(Long.BYTES) : 0;
            name.proven.amendmentByPosition = name.hasLimits ? in.readWord(Long.BYTES) : 0;
            name.namedNs = name.hasLimits ? in.readWord(Long.BYTES) : UNDATED;
            name.isOfAmendment = name.hasLimits && in.readByte() != 0;
            name.proven.byStamp = name.hasLimits ? Stamp.read(in) : Stamp.NONE;
            name.hasEstimate = (parts & HAS_ESTIMATE) != 0;
            if (name.hasEstimate) {
                name.estimate.set(in.readWord(Long.BYTES), in.readWord(Long.BYTES), Stamp.read(in));
            }
            for (int count = (parts & HAS_LEFT_OUT) == 0 ? 0 : in.readByte(); count > 0; count--) {
                var id = new ClientId();
                id.read(in);
                leaveOut(id);
            }
        }
    }

    /** A gateway dates the last of several names only if it has not heard of that ID. */
    boolean beginsUnheard() {
        return size > 1 && !isCut && get(size - 1).namedNs != UNDATED;
    }

    boolean hasAfter(int index, ClientId id) {
        for (int i = index; i < size; i++) {
            if ((i > index && idAt(i).equals(id)) || get(i).leftOut.contains(id)) {
                return true;
            }
        }
        return false;
    }

    /** The same for an ID that doesn't end the list, and so was an amendment's. */
    boolean hasLinkAfter(int index, ClientId id) {
        return hasAfter(index, id) && (isCut || !idAt(size - 1).equals(id));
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
        Name name = names.get(size++);
        name.leftOut.clear();
        return name;
    }
}
