package halyard.gateway.reports;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Side;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The public events of one sequence number, or part of them. It is a reused view of the words that an {@link UpdateBuilder} wrote. */
public final class FeedUpdate {
    static final int HEAD_WORDS = 4;
    static final int EVENT_WORDS = 4;

    /** A change to the visible book. A trade names the resting order. */
    public enum Kind {
        ADD,
        REMOVE,
        RESIZE,
        TRADE
    }

    private static final Kind[] KINDS = Kind.values();

    private long[] words = {};
    private int start;
    private int end;
    private @Nullable Encodings encodings;
    private int slot;

    public FeedUpdate wrap(long[] held, int from, int to, @Nullable Encodings shared, int ownSlot) {
        words = held;
        start = from;
        end = to;
        encodings = shared;
        slot = ownSlot;
        return this;
    }

    public long position() {
        return words[start];
    }

    public long sequence() {
        return words[start + 1];
    }

    public long timeMicros() {
        return words[start + 2];
    }

    public int epoch() {
        return (int) (words[start + 3] >> 32);
    }

    public int instrument() {
        return (int) words[start + 3] >>> 1;
    }

    public boolean isLast() {
        return (words[start + 3] & 1) != 0;
    }

    public int eventCount() {
        return (wordCount() - HEAD_WORDS) / EVENT_WORDS;
    }

    public long orderId(int event) {
        return word(event, 0);
    }

    public long price(int event) {
        return word(event, 1);
    }

    public long quantity(int event) {
        return word(event, 2);
    }

    /** Of an add. Only snapshots show it. */
    public long priority(int event) {
        return word(event, 3) >>> 3;
    }

    /** Of a trade, which has it in place of a priority. */
    public int fillIndex(int event) {
        return (int) priority(event);
    }

    public Kind kind(int event) {
        return KINDS[(int) word(event, 3) >> 1 & 3];
    }

    public Side side(int event) {
        return (word(event, 3) & 1) == 0 ? Side.BUY : Side.SELL;
    }

    public int wordCount() {
        return end - start;
    }

    public void copyTo(long[] into, int at) {
        System.arraycopy(words, start, into, at, wordCount());
    }

    /** What an adapter has made of it for an earlier subscriber, on any thread, or null. */
    public byte @Nullable [] encoded(Encodings.Format format) {
        return encodings == null ? null : encodings.get(format, slot);
    }

    public byte[] keep(Encodings.Format format, byte[] encoded) {
        if (encodings != null) {
            encodings.put(format, slot, encoded);
        }
        return encoded;
    }

    public byte[] keepCopy(Encodings.Format format, DirectBuffer encoded, int length) {
        byte[] copy = encodings == null ? new byte[length] : encodings.room(format, length);
        encoded.getBytes(0, copy);
        return keep(format, copy);
    }

    public void write(ByteWriter out) {
        for (int i = start; i < end; i++) {
            out.writeVarLong(words[i]);
        }
    }

    /** Reads up to the reader's limit, into words of its own. It must never have been a view of others'. */
    public FeedUpdate read(ByteReader in) {
        for (end = 0; in.hasMore(); end++) {
            words = end < words.length ? words : Arrays.copyOf(words, 2 * end + HEAD_WORDS);
            words[end] = in.readVarLong();
        }
        return this;
    }

    private long word(int event, int index) {
        return words[start + HEAD_WORDS + event * EVENT_WORDS + index];
    }
}
