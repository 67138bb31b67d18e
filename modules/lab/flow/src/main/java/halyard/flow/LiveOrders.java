package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Side;

/** The orders that a generated flow will come back to, on a timing wheel that counts rows. Its size is fixed. */
final class LiveOrders {
    private static final int BUCKET_BITS = 17;
    private static final int PREFETCHED_BUCKETS = 16;
    private static final int NONE = 0;

    // An order's words.
    private static final int NEXT = 0;
    private static final int ACCOUNT_AND_INSTRUMENT = 1;
    private static final int TERMS = 2;
    private static final int ID = 3;

    private final int idWords;
    private final long[] words;
    private final int[] buckets = new int[1 << BUCKET_BITS];
    private final int[] ahead = new int[PREFETCHED_BUCKETS];
    private final int rowsPerBucketBits;
    private final int capacity;
    private int count;
    private int used;
    private int firstFree = NONE;
    private long cursor;

    LiveOrders(int capacity, int longestWaitRows, int idWords) {
        this.idWords = idWords;
        this.capacity = capacity;
        words = new long[(capacity + 1) * (ID + idWords)];
        rowsPerBucketBits = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(longestWaitRows) - BUCKET_BITS);
    }

    /** Keeps an order's name and its action's terms until a row. Only after a {@link #takeDue}, which makes room. */
    void add(ClientId name, Action action, long dueRow) {
        int at = firstFree;
        if (at == NONE) {
            at = ++used * (ID + idWords);
        } else {
            firstFree = (int) words[at + NEXT];
        }
        for (int i = 0; i < idWords; i++) {
            words[at + ID + i] = name.word(i);
        }
        words[at + ACCOUNT_AND_INSTRUMENT] = (long) action.account << 32 | action.instrument;
        words[at + TERMS] = action.price << 32 | action.quantity << 1 | (action.side == Side.SELL ? 1 : 0);
        int bucket = bucket(Math.max(cursor, dueRow >>> rowsPerBucketBits));
        words[at + NEXT] = buckets[bucket];
        buckets[bucket] = at;
        count++;
    }

    /** Moves an order that is due, or the next one when full, into the action's ref ID and terms. */
    boolean takeDue(long row, Action action) {
        while (buckets[bucket(cursor)] == NONE) {
            if (cursor >= row >>> rowsPerBucketBits && count < capacity) {
                return false;
            }
            if (++cursor % PREFETCHED_BUCKETS == 0) {
                prefetch();
            }
        }
        int at = buckets[bucket(cursor)];
        buckets[bucket(cursor)] = (int) words[at + NEXT];
        words[at + NEXT] = firstFree;
        firstFree = at;
        count--;
        action.refId.clear();
        for (int i = 0; i < idWords; i++) {
            action.refId.setWord(i, words[at + ID + i]);
        }
        action.account = (int) (words[at + ACCOUNT_AND_INSTRUMENT] >>> 32);
        action.instrument = (int) words[at + ACCOUNT_AND_INSTRUMENT];
        action.price = words[at + TERMS] >>> 32;
        action.quantity = words[at + TERMS] >>> 1 & Integer.MAX_VALUE;
        action.side = (words[at + TERMS] & 1) == 0 ? Side.BUY : Side.SELL;
        return true;
    }

    /** Walks the next buckets' lists side by side, so that their cache misses overlap. */
    private void prefetch() {
        System.arraycopy(buckets, bucket(cursor), ahead, 0, ahead.length);
        for (boolean more = true; more; ) {
            int any = NONE;
            for (int i = 0; i < ahead.length; i++) {
                ahead[i] = (int) words[ahead[i] + NEXT];
                any |= ahead[i];
            }
            more = any != NONE;
        }
    }

    private int bucket(long tick) {
        return (int) tick & (buckets.length - 1);
    }
}
