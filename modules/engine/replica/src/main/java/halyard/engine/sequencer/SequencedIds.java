package halyard.engine.sequencer;

import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.shardprotocol.Meaning;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * The latest IDs that were sequenced, or that cancels named. Whole IDs lie in a ring in the order that they came, and
 * are numbered so. An index finds them by hash, with one cache line for a miss. Nothing is ever deleted from the index:
 * a number that has left the ring means a free place.
 */
public final class SequencedIds {
    /** The memory that each place of the ring takes, with its share of the index. */
    public static final int BYTES_A_PLACE = 48;
    /** The most places that one action takes: two IDs, each too long for one place. */
    static final int PLACES_AN_ACTION = 4;

    // A place is the ID's scope and three words of it. A longer ID runs on into the next place, whose scope is 0.
    // A text client's action may be followed by its position and sender, and then an amendment's by its order's first
    // ID.
    private static final int PLACE_BYTES = 32;
    private static final int SHORT_WORDS = 3;
    private static final long RESERVATION = Long.MIN_VALUE;
    private static final long NEW_ORDER = 1L << 31;
    private static final long FOLLOWED = 1L << 30;
    private static final long STRAY_AMENDMENT = 1L << 29;
    /** No instrument has this bit, so the place that follows an ID never passes for an ID's. */
    private static final long FOLLOWER = 1L << 28;

    private static final long USES = RESERVATION | NEW_ORDER | FOLLOWED | STRAY_AMENDMENT;

    // A line has a tag byte and a number for each slot, which it fills in turn. When all are live it spills into the
    // next line, and notes the number that did.
    private static final int LINE_BYTES = 64;
    private static final int SLOTS = 11;
    private static final int NEXT_SLOT_AT = 11;
    private static final int SPILLED_AT = 12;
    private static final int NUMBERS_AT = 16;
    /** Without it, every line that never spilled would seem to have done so when the numbers wrap round to 0. */
    private static final int HAS_SPILLED_AT = 60;

    private static final int PLACES_A_LINE = 4;
    private static final long LOW_BITS = 0x0101010101010101L;

    private final long seed;
    private final int capacity;
    private final int lineMask;

    @SuppressWarnings("UnusedVariable") // It keeps the memory from being freed.
    private final ByteBuffer memory;

    private final long lines;
    private final long places;
    private long oldest;
    private long next;
    private long found;

    /** The capacity is a power of two. The seed must be secret, or clients could choose IDs that collide. */
    public SequencedIds(int capacity, long seed) {
        this(capacity, seed, 1);
    }

    SequencedIds(int capacity, long seed, long firstNumber) {
        oldest = firstNumber;
        next = firstNumber;
        this.capacity = capacity;
        this.seed = seed;
        lineMask = capacity / PLACES_A_LINE - 1;
        memory = BufferUtil.allocateDirectAligned(capacity * BYTES_A_PLACE, LINE_BYTES);
        lines = BufferUtil.address(memory);
        places = lines + (lineMask + 1L) * LINE_BYTES;
    }

    int capacity() {
        return capacity;
    }

    /** The number of the oldest place that is still here. */
    long oldest() {
        return oldest;
    }

    /** The number that the next place gets. */
    long next() {
        return next;
    }

    /** The number of the action that {@link #find} last called sequenced. */
    long found() {
        return found;
    }

    /** Of the action with this ID that {@link #find} last called sequenced. It is pending if too little is kept here. */
    void describeFound(ClientId id, boolean withSender, Meaning out) {
        long use = UnsafeApi.getLong(placeAt((int) found)) & USES;
        if ((use & FOLLOWED) != 0) {
            int follower = (int) found + (id.wordCount() > SHORT_WORDS ? 2 : 1);
            out.setOrder(id);
            readSender(follower, out);
            if ((use & NEW_ORDER) == 0) {
                readFirstId(follower, out.firstId);
            }
        } else if (use == NEW_ORDER && !withSender) {
            out.setOrder(id);
        } else {
            out.kind = use == STRAY_AMENDMENT ? Meaning.Kind.NO_ORDER : Meaning.Kind.PENDING;
        }
    }

    void clear() {
        oldest = next;
    }

    long hash(Action scope, ClientId id) {
        return id.quickHash(seed, scope.account, scope.instrument);
    }

    /** Loads the lines of some IDs. The result means nothing, but must be kept. */
    long warmLines(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += UnsafeApi.getLong(lineAt((int) hashes[i]));
        }
        return sum;
    }

    /** The same for the places of those that are here, which their lines name. */
    long warmPlaces(long[] hashes, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            long line = lineAt((int) hashes[i]);
            int slot = Integer.numberOfTrailingZeros(slotsTagged(line, hashes[i]) | 1 << SLOTS);
            sum += UnsafeApi.getLong(placeAt(numberIn(line, slot)));
        }
        return sum;
    }

    IdState find(long hash, Action scope, ClientId id) {
        IdState state = IdState.ABSENT;
        for (int step = 0; step <= lineMask; step++) {
            long line = lineAt((int) hash + step);
            for (int slots = slotsTagged(line, hash); slots != 0; slots &= slots - 1) {
                int number = numberIn(line, Integer.numberOfTrailingZeros(slots));
                if (isLive(number) && holds(number, scope, id)) {
                    if ((UnsafeApi.getLong(placeAt(number)) & RESERVATION) == 0) {
                        found = next - ageOf(number);
                        return IdState.SEQUENCED;
                    }
                    state = IdState.RESERVED;
                }
            }
            if (!isLive(UnsafeApi.getInt(line + SPILLED_AT)) || UnsafeApi.getByte(line + HAS_SPILLED_AT) == 0) {
                break;
            }
        }
        return state;
    }

    /** Notes that an action has an ID or, for a {@code reservation}, has reserved it. The oldest ID may leave. */
    void add(long hash, Action scope, ClientId id, boolean reservation) {
        long use = reservation ? RESERVATION : (scope.kind == ActionKind.NEW ? NEW_ORDER : 0);
        add(hash, scopeOf(scope) | use, id);
    }

    /** Notes a new order, or a replace or reduce that names its order by the first ID and is journaled behind that order's new. */
    void addWithSender(long hash, Action action, long position) {
        add(hash, scopeOf(action) | FOLLOWED | (action.hasRef() ? 0 : NEW_ORDER), action.clientId);
        ClientId order = action.refId;
        long sender = ((long) Meaning.orderedSessionOf(action) << 32) | action.attemptTag;
        write(((position / FOLLOWER) << 32) | FOLLOWER | (position % FOLLOWER), sender, order.word(0), order.word(1));
        if (action.hasRef() && order.wordCount() >= SHORT_WORDS) {
            write(0, order.word(2), order.word(3), order.word(4));
        }
    }

    /** Notes a replace or reduce that means no order. */
    void addStray(long hash, Action amendment) {
        add(hash, scopeOf(amendment) | STRAY_AMENDMENT, amendment.clientId);
    }

    /** Makes the ID that {@link #find} last called sequenced the newest, if it is half way to leaving. */
    void keepFound(long hash, ClientId id) {
        if (next - found > capacity / 2) {
            long place = placeAt((int) found);
            long scopeAndUse = UnsafeApi.getLong(place) & ~FOLLOWED;
            UnsafeApi.putLong(place, 0);
            add(hash, scopeAndUse, id);
        }
    }

    private void readFirstId(int follower, ClientId id) {
        id.clear();
        for (int word = 0; word < id.wordCount(); word++) { // The first word has the length.
            long place = placeAt(follower + (word + 1) / SHORT_WORDS);
            id.setWord(word, UnsafeApi.getLong(place + (1L + (word + 1) % SHORT_WORDS) * Long.BYTES));
        }
    }

    private void readSender(int follower, Meaning out) {
        long position = UnsafeApi.getLong(placeAt(follower));
        long sender = UnsafeApi.getLong(placeAt(follower) + Long.BYTES);
        out.setSender((int) (sender >> 32), (int) sender, (position >>> 32) * FOLLOWER + (position & (FOLLOWER - 1)));
    }

    private void add(long hash, long scopeAndUse, ClientId id) {
        int number = (int) next;
        write(scopeAndUse, id);
        for (int index = (int) hash; ; index++) {
            long line = lineAt(index);
            int slot = UnsafeApi.getByte(line + NEXT_SLOT_AT);
            if (!isLive(numberIn(line, slot))) {
                UnsafeApi.putByte(line + slot, (byte) tagOf(hash));
                UnsafeApi.putInt(line + NUMBERS_AT + (long) slot * Integer.BYTES, number);
                UnsafeApi.putByte(line + NEXT_SLOT_AT, (byte) (slot == SLOTS - 1 ? 0 : slot + 1));
                return;
            }
            UnsafeApi.putInt(line + SPILLED_AT, number);
            UnsafeApi.putByte(line + HAS_SPILLED_AT, (byte) 1);
        }
    }

    private void write(long scopeAndUse, ClientId id) {
        write(scopeAndUse, id.word(0), id.word(1), id.word(2));
        if (id.wordCount() > SHORT_WORDS) {
            write(0, id.word(3), id.word(4), 0);
        }
    }

    private void write(long scope, long first, long second, long third) {
        long place = placeAt((int) next++);
        oldest = Math.max(oldest, next - capacity);
        UnsafeApi.putLong(place, scope);
        UnsafeApi.putLong(place + 8, first);
        UnsafeApi.putLong(place + 16, second);
        UnsafeApi.putLong(place + 24, third);
    }

    private boolean holds(int number, Action scope, ClientId id) {
        long place = placeAt(number);
        long difference = ((UnsafeApi.getLong(place) & ~USES) ^ scopeOf(scope))
                | (UnsafeApi.getLong(place + 8) ^ id.word(0))
                | (UnsafeApi.getLong(place + 16) ^ id.word(1))
                | (UnsafeApi.getLong(place + 24) ^ id.word(2));
        if (difference != 0 || id.wordCount() <= SHORT_WORDS) {
            return difference == 0;
        }
        long rest = placeAt(number + 1);
        return UnsafeApi.getLong(rest + 8) == id.word(3) && UnsafeApi.getLong(rest + 16) == id.word(4);
    }

    /** A bit for each slot that has the hash's tag, and now and then for one that hasn't. */
    private static int slotsTagged(long line, long hash) {
        long tags = tagOf(hash) * LOW_BITS;
        int slots = zeroBytes(UnsafeApi.getLong(line) ^ tags) | (zeroBytes(UnsafeApi.getLong(line + 8) ^ tags) << 8);
        return slots & ((1 << SLOTS) - 1);
    }

    private static int zeroBytes(long word) {
        return (int) ((((((word - LOW_BITS) & ~word) >>> 7) & LOW_BITS) * 0x0102040810204080L) >>> 56);
    }

    /** Numbers are stored in 32 bits. One that wraps round only costs a look at a place that holds another ID. */
    private boolean isLive(int number) {
        return Integer.toUnsignedLong((int) next - 1 - number) < next - oldest;
    }

    private long ageOf(int number) {
        return Integer.toUnsignedLong((int) next - number);
    }

    private static int numberIn(long line, int slot) {
        return UnsafeApi.getInt(line + NUMBERS_AT + (long) slot * Integer.BYTES);
    }

    private long lineAt(int index) {
        return lines + (long) (index & lineMask) * LINE_BYTES;
    }

    private long placeAt(int number) {
        return places + (long) (number & (capacity - 1)) * PLACE_BYTES;
    }

    private static long tagOf(long hash) {
        return hash >>> 56;
    }

    private static long scopeOf(Action action) {
        return (long) action.account << 32 | action.instrument;
    }
}
