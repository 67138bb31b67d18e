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
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH = 24 + (MAX_NAMES + 1) * ClientId.MAX_ENCODED_LENGTH;
    /** In place of a time: the name counts whenever it was sequenced. */
    public static final long ANY_TIME = Long.MAX_VALUE;

    private static final int SIZE_MASK = 15;
    private static final int CUT = 16;
    private static final int HAS_FIRST_TIME = 32;
    private static final int HAS_LAST_TIME = 64;
    private static final int HAS_EXPECTED = 128;

    /** The chain goes on past the last name, so only the first can decide. */
    public boolean isCut;
    /** The first name decides alone only if it was sequenced by this time of day. Later, it may be a reuse of the ID. */
    public long firstByMicros = ANY_TIME;
    /** The last name may be an amendment's only if that was sequenced by this time of day. */
    public long lastByMicros = ANY_TIME;
    /** The first ID of the order that the gateway checked the request against, or empty. */
    public final ClientId expected = new ClientId();

    private final List<ClientId> names = new ArrayList<>();
    private int size;

    public int size() {
        return size;
    }

    public ClientId get(int index) {
        return names.get(index);
    }

    public ClientId last() {
        return names.get(size - 1);
    }

    public void clear() {
        size = 0;
        isCut = false;
        firstByMicros = ANY_TIME;
        lastByMicros = ANY_TIME;
        expected.clear();
    }

    /** A list that is full is cut instead. */
    public void add(ClientId name) {
        if (size > 0 && last().equals(name)) {
            return;
        }
        if (size == MAX_NAMES) {
            isCut = true;
        } else {
            next().set(name);
        }
    }

    public void set(NameList other) {
        size = 0;
        for (int i = 0; i < other.size; i++) {
            next().set(other.get(i));
        }
        isCut = other.isCut;
        firstByMicros = other.firstByMicros;
        lastByMicros = other.lastByMicros;
        expected.set(other.expected);
    }

    public void write(ByteWriter out) {
        out.writeByte(size
                | (isCut ? CUT : 0)
                | (firstByMicros == ANY_TIME ? 0 : HAS_FIRST_TIME)
                | (lastByMicros == ANY_TIME ? 0 : HAS_LAST_TIME)
                | (expected.isEmpty() ? 0 : HAS_EXPECTED));
        if (firstByMicros != ANY_TIME) {
            out.writeWord(firstByMicros, Long.BYTES);
        }
        if (lastByMicros != ANY_TIME) {
            out.writeWord(lastByMicros, Long.BYTES);
        }
        if (!expected.isEmpty()) {
            expected.write(out);
        }
        for (int i = 0; i < size; i++) {
            get(i).write(out);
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
        firstByMicros = (head & HAS_FIRST_TIME) == 0 ? ANY_TIME : in.readWord(Long.BYTES);
        lastByMicros = (head & HAS_LAST_TIME) == 0 ? ANY_TIME : in.readWord(Long.BYTES);
        if ((head & HAS_EXPECTED) != 0) {
            expected.read(in);
        }
        while (size < (head & SIZE_MASK)) {
            next().read(in);
            // Any of them may be journaled.
            if (!last().hasValidText()) {
                throw new MalformedDataException("a name must unpack to 1 to 36 printable ASCII characters");
            }
        }
    }

    private ClientId next() {
        if (size == names.size()) {
            names.add(new ClientId());
        }
        return names.get(size++);
    }
}
