package halyard.book.weights;

import halyard.book.memory.Hashing;
import halyard.orders.Action;

/**
 * Bounds how many orders an account has in a book, by a hash of the two. Only an order that cancels its account's own needs that. Until
 * the shard has had one, changes are counted in bulk, which spares each plain order a cache miss. Any thread may read.
 */
public final class OwnOrderCounts {
    private static final int INDEX_BITS = 15;
    private static final int MAX_QUEUED = 2048;

    private final int[] counts = new int[1 << INDEX_BITS];
    /** Each is an index above a sign bit. */
    private final char[] queue = new char[MAX_QUEUED];

    private int queued;
    private volatile boolean isPrompt;

    public int mostOf(int account, int instrument) {
        int uncounted = isPrompt ? 0 : MAX_QUEUED;
        return uncounted + counts[indexOf(account, instrument)];
    }

    /** Follows an order's coming, or with -1 its end. */
    public void count(int account, int instrument, int sign) {
        queue[queued++] = (char) (indexOf(account, instrument) << 1 | sign >>> (Integer.SIZE - 1));
        if (isPrompt || queued == MAX_QUEUED) {
            countQueued();
        }
    }

    public void bePrompt() {
        if (!isPrompt) {
            countQueued();
            isPrompt = true;
        }
    }

    /** The result means nothing, but must be kept. */
    long warm(Action[] actions, int count) {
        long sum = 0;
        for (int i = isPrompt ? 0 : count; i < count; i++) {
            sum += counts[indexOf(actions[i].account, actions[i].instrument)];
        }
        return sum;
    }

    private void countQueued() {
        for (int i = 0; i < queued; i++) {
            counts[queue[i] >>> 1] += 1 - 2 * (queue[i] & 1);
        }
        queued = 0;
    }

    private static int indexOf(long account, int instrument) {
        return (int) (Hashing.hash(account << Integer.SIZE | instrument) >>> -INDEX_BITS);
    }
}
