package halyard.gateway.orders;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.SubmitEntry;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's plain attempts, as flat records in the order sent. Events come in that order too, so only the first record is
 * compared with one, and nothing is hashed. A record's place is its attempt's number. It grows to its working size and then
 * makes no garbage.
 */
final class AttemptRing {
    /** Far above the numbers of an {@link AttemptTable}. */
    private static final long FIRST_NUMBER = 1L << 62;

    private static final int LEAST_CAPACITY = 16;

    // A record's fields.
    private static final int REQUEST = 0;
    private static final int RECEIVED_NS = 1;
    private static final int SHAPE = 2;
    private static final int TURN = 3;
    private static final int ARRIVED_NS = 4;
    private static final int ANSWER_BY_NS = 5;
    private static final int EXPIRES_NS = 6;
    private static final int GENERATION = 7;
    private static final int FIELDS = 8;

    // The shape has the action's length in its lowest byte.
    private static final int IDS_LENGTH_SHIFT = 8;
    private static final int KEEPS_GUARD = 1 << 16;
    private static final int HAS_NAMING = 1 << 17;
    private static final int IS_FIRST_ORDER = 1 << 18;
    private static final int START_SHIFT = 32;

    /** The most for a record's encoded action and, if they fit, its IDs' texts. The records' bytes lie end to end. */
    private static final int RECORD_BYTES = Action.MAX_ENCODED_LENGTH + 64;
    /** A {@link ByteWriter} may store past what it writes, and is quick only this far from its buffer's end. */
    private static final int SLACK_BYTES = 256;

    private final int maxCapacity;
    private final ByteWriter out = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private final IdTexts ids = new IdTexts();

    private int mask = -1;
    private long[] fields = {};
    private UnsafeBuffer bytes = new UnsafeBuffer();
    /** Null where a record has been taken out. */
    private @Nullable Sender[] senders = {};

    private int[] sessions = {};
    private int[] gracesMs = {};
    private long[] firstOrdersSeen = {};
    private @Nullable Naming[] namings = {};

    private long first = FIRST_NUMBER;
    private long end = FIRST_NUMBER;
    private long expected;
    private int epoch;
    /** Where the next record's bytes go. */
    private int nextStart;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    AttemptRing(int mostRecords) {
        maxCapacity = Integer.highestOneBit(Math.max(1, mostRecords));
    }

    static boolean owns(long number) {
        return number >= FIRST_NUMBER;
    }

    /** All its records are of one epoch.  */
    boolean hasRoomIn(int sendingEpoch) {
        return end - first < maxCapacity && (sendingEpoch == epoch || first == end);
    }

    /** The oldest record's number, or {@link #end} if there is none. */
    long first() {
        return first;
    }

    /** The next record's number. */
    long end() {
        return end;
    }

    boolean has(long number) {
        return number >= first && number < end && senders[placeOf(number)] != null;
    }

    /** Copies an attempt that is being sent, and gives it its number and its encoding. */
    void add(Attempt attempt, Sender sender, IdTexts texts) {
        if (end - first > mask) {
            grow();
        }
        attempt.number = end;
        epoch = attempt.epoch;
        int place = placeOf(end++);
        int start = nextStart > bytes.capacity() - SLACK_BYTES ? 0 : nextStart;
        attempt.action.write(out.wrap(bytes, start));
        int actionLength = out.offset() - start;
        int idsLength = actionLength + texts.length() <= RECORD_BYTES ? texts.length() : 0;
        if (idsLength > 0) {
            texts.copyTo(bytes, out.offset());
        }
        nextStart = out.offset() + idsLength;
        attempt.encoded = in.wrap(bytes, start, actionLength);
        int at = place * FIELDS;
        fields[at + REQUEST] = attempt.request;
        fields[at + RECEIVED_NS] = attempt.receivedNs;
        fields[at + SHAPE] = actionLength
                | idsLength << IDS_LENGTH_SHIFT
                | (attempt.keepsGuard ? KEEPS_GUARD : 0)
                | (attempt.firstOrderSeen != SubmitEntry.NOT_FIRST ? IS_FIRST_ORDER : 0)
                | (attempt.naming != null ? HAS_NAMING : 0)
                | (long) start << START_SHIFT;
        fields[at + TURN] = attempt.turn;
        fields[at + ARRIVED_NS] = attempt.arrivedNs;
        fields[at + ANSWER_BY_NS] = attempt.answerByNs;
        fields[at + EXPIRES_NS] = attempt.expiresNs;
        fields[at + GENERATION] = attempt.generation;
        senders[place] = sender;
        sessions[place] = sender.key;
        gracesMs[place] = attempt.graceMs;
        if (attempt.firstOrderSeen != SubmitEntry.NOT_FIRST) {
            firstOrdersSeen[place] = attempt.firstOrderSeen;
        }
        if (attempt.naming != null) {
            namings[place] = attempt.naming;
        }
    }

    /** Restores all that {@link #add} was given, and takes the record out. */
    void moveTo(Attempt attempt, long number) {
        int place = placeOf(number);
        long shape = field(number, SHAPE);
        attempt.action.read(in.wrap(bytes, startOf(number), actionLength(number)));
        attempt.sender = sender(number);
        attempt.state = Attempt.State.SENT;
        attempt.epoch = epoch;
        attempt.request = request(number);
        attempt.receivedNs = receivedNs(number);
        attempt.keepsGuard = (shape & KEEPS_GUARD) != 0;
        attempt.graceMs = gracesMs[place];
        attempt.firstOrderSeen = (shape & IS_FIRST_ORDER) != 0 ? firstOrdersSeen[place] : SubmitEntry.NOT_FIRST;
        attempt.turn = turn(number);
        attempt.arrivedNs = field(number, ARRIVED_NS);
        attempt.answerByNs = answerByNs(number);
        attempt.expiresNs = field(number, EXPIRES_NS);
        attempt.generation = field(number, GENERATION);
        attempt.naming = namings[place];
        remove(number);
    }

    void remove(long number) {
        senders[placeOf(number)] = null;
        if ((field(number, SHAPE) & HAS_NAMING) != 0) {
            namings[placeOf(number)] = null;
        }
        while (first < end && senders[placeOf(first)] == null) {
            first++;
        }
    }

    /** Gives the sessions of the first records, unless it has before, and loads what their acks will need. Returns how many. */
    int expect(int[] keys, int most) {
        int count = 0;
        long sum = 0;
        for (expected = Math.max(expected, first); expected < Math.min(end, first + most); expected++) {
            Sender sender = senders[placeOf(expected)];
            keys[count++] = sessions[placeOf(expected)];
            sum += bytes.getByte(startOf(expected)) + (sender == null ? 0 : sender.warm());
        }
        loaded = sum;
        return count;
    }

    /** Whether the event that starts there is of the first record's action. */
    boolean beginsWith(DirectBuffer events, int start) {
        return first < end && Action.isSequencedAs(bytes, startOf(first), actionLength(first), events, start);
    }

    /** The number of a session's first record from this number on, or {@link #end}. */
    long nextOf(int session, long from) {
        long number = Math.max(first, from);
        while (number < end && !(sessions[placeOf(number)] == session && has(number))) {
            number++;
        }
        return number;
    }

    Sender sender(long number) {
        return Objects.requireNonNull(senders[placeOf(number)]);
    }

    long request(long number) {
        return field(number, REQUEST);
    }

    long receivedNs(long number) {
        return field(number, RECEIVED_NS);
    }

    long turn(long number) {
        return field(number, TURN);
    }

    long answerByNs(long number) {
        return field(number, ANSWER_BY_NS);
    }

    /** Valid until the next call. */
    IdTexts ids(long number) {
        return ids.wrap(bytes, startOf(number) + actionLength(number), idsLength(number));
    }

    private int startOf(long number) {
        return (int) (field(number, SHAPE) >>> START_SHIFT);
    }

    private int idsLength(long number) {
        return (int) field(number, SHAPE) >>> IDS_LENGTH_SHIFT & 0xFF;
    }

    private int actionLength(long number) {
        return (int) field(number, SHAPE) & 0xFF;
    }

    private long field(long number, int field) {
        return fields[placeOf(number) * FIELDS + field];
    }

    private int placeOf(long number) {
        return (int) number & mask;
    }

    private void grow() {
        int capacity = Math.max(LEAST_CAPACITY, 2 * (mask + 1));
        var moreFields = new long[capacity * FIELDS];
        var moreBytes = new UnsafeBuffer(new byte[capacity * RECORD_BYTES + 2 * SLACK_BYTES]);
        var moreSenders = new Sender[capacity];
        var moreSessions = new int[capacity];
        var moreGraces = new int[capacity];
        var moreSeen = new long[capacity];
        var moreNamings = new Naming[capacity];
        nextStart = 0;
        for (long number = first; number < end; number++) {
            int from = placeOf(number);
            int to = (int) number & (capacity - 1);
            System.arraycopy(fields, from * FIELDS, moreFields, to * FIELDS, FIELDS);
            int length = actionLength(number) + idsLength(number);
            moreBytes.putBytes(nextStart, bytes, startOf(number), length);
            moreFields[to * FIELDS + SHAPE] += (long) (nextStart - startOf(number)) << START_SHIFT;
            nextStart += length;
            moreSenders[to] = senders[from];
            moreSessions[to] = sessions[from];
            moreGraces[to] = gracesMs[from];
            moreSeen[to] = firstOrdersSeen[from];
            moreNamings[to] = namings[from];
        }
        mask = capacity - 1;
        fields = moreFields;
        bytes = moreBytes;
        senders = moreSenders;
        sessions = moreSessions;
        gracesMs = moreGraces;
        firstOrdersSeen = moreSeen;
        namings = moreNamings;
    }
}
