package halyard.labcommands;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Applies the ID rules to a flow that is matched offline, remembering every ID in memory. Each one is kept whole, in its
 * packed form, and found through a hash table in many segments, so that growth never needs twice the memory.
 */
final class SeenIds {
    private static final int PAGE_BITS = 20;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int MAX_KEY_BYTES = 2 * Long.BYTES + ClientId.MAX_ENCODED_LENGTH;
    private static final int SEGMENT_BITS = 8;

    // An entry holds the top of the hash, then the key's address, then the state.
    private static final int STATE_BITS = 2;
    private static final int ADDRESS_BITS = 37;
    private static final int HASH_SHIFT = STATE_BITS + ADDRESS_BITS;
    private static final long STATE_MASK = (1 << STATE_BITS) - 1;
    private static final long UNKNOWN = 0;
    private static final long RESERVED = 1;
    private static final long SEQUENCED = 3;

    private final long hashSeed;
    private final long[][] segments = new long[1 << SEGMENT_BITS][8];
    private final int[] sizes = new int[segments.length];
    private final List<byte[]> pages = new ArrayList<>();
    private final UnsafeBuffer lastPage = new UnsafeBuffer();
    private final ByteWriter writer = new ByteWriter();
    private int keyStart = PAGE_BYTES;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long prefetched;

    SeenIds(long hashSeed) {
        this.hashSeed = hashSeed;
    }

    /** Makes the next actions quicker to admit, since their cache misses then overlap. It changes nothing. */
    void prefetch(Action[] actions, int count) {
        for (int i = 0; i < count; i++) {
            Action action = actions[i];
            prefetched += homeEntry(action, action.clientId);
            prefetched += action.kind == ActionKind.CANCEL ? homeEntry(action, action.refId) : 0;
        }
    }

    /** Returns false for a repeat. Otherwise records the action and decides its {@link Action#reservation}. */
    boolean admit(Action action) {
        long before = raise(action, action.clientId, SEQUENCED);
        if (before == SEQUENCED) {
            return false;
        }
        action.reservation = switch (action.kind) {
            case NEW -> before == RESERVED;
            case CANCEL -> raise(action, action.refId, RESERVED) != SEQUENCED;
            case REDUCE, REPLACE -> false;
        };
        return true;
    }

    private long homeEntry(Action scope, ClientId id) {
        long hash = id.hash(hashSeed, scope.account, scope.instrument);
        long[] entries = segments[(int) hash & (segments.length - 1)];
        return entries[home(hash, entries)];
    }

    /** Brings an ID to at least this state, and returns the one that it had. */
    private long raise(Action scope, ClientId id, long state) {
        writeKey(scope, id);
        long hash = id.hash(hashSeed, scope.account, scope.instrument);
        int segment = (int) hash & (segments.length - 1);
        long[] entries = segments[segment];
        int slot = home(hash, entries);
        for (; entries[slot] != 0; slot = (slot + 1) & (entries.length - 1)) {
            long entry = entries[slot];
            if ((entry ^ hash) >>> HASH_SHIFT == 0 && hasWrittenKey(entry)) {
                entries[slot] |= state;
                return entry & STATE_MASK;
            }
        }
        long address = (long) (pages.size() - 1) << PAGE_BITS | keyStart;
        entries[slot] = hash >>> HASH_SHIFT << HASH_SHIFT | address << STATE_BITS | state;
        keyStart = writer.offset();
        if (++sizes[segment] > entries.length / 4 * 3) {
            segments[segment] = doubled(entries);
        }
        return UNKNOWN;
    }

    /** Writes the key behind the stored ones, where it stays only if it proves new. */
    private void writeKey(Action scope, ClientId id) {
        if (keyStart + MAX_KEY_BYTES > PAGE_BYTES) {
            byte[] page = new byte[PAGE_BYTES];
            pages.add(page);
            lastPage.wrap(page);
            keyStart = 0;
        }
        writer.wrap(lastPage, keyStart);
        writer.writeVarLong(scope.account);
        writer.writeVarLong(scope.instrument);
        id.write(writer);
    }

    /** No key is the start of another, so the stored key's length needn't be known. */
    private boolean hasWrittenKey(long entry) {
        long address = entry >>> STATE_BITS & ((1L << ADDRESS_BITS) - 1);
        byte[] page = pages.get((int) (address >>> PAGE_BITS));
        int from = (int) address & (PAGE_BYTES - 1);
        int length = writer.offset() - keyStart;
        return Arrays.equals(page, from, from + length, lastPage.byteArray(), keyStart, keyStart + length);
    }

    private static long[] doubled(long[] entries) {
        long[] larger = new long[entries.length * 2];
        for (long entry : entries) {
            if (entry != 0) {
                int slot = home(entry, larger);
                while (larger[slot] != 0) {
                    slot = (slot + 1) & (larger.length - 1);
                }
                larger[slot] = entry;
            }
        }
        return larger;
    }

    private static int home(long hashOrEntry, long[] entries) {
        return (int) (hashOrEntry >>> HASH_SHIFT) & (entries.length - 1);
    }
}
