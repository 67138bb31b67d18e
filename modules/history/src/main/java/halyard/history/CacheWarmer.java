package halyard.history;

import org.agrona.concurrent.UnsafeBuffer;

/**
 * Brings scattered memory into the CPU's cache. A miss on its own costs ten times as much as one of many in a tight
 * loop, and Java has no prefetch instruction, so this collects addresses and then loads them all together.
 */
final class CacheWarmer {
    static final int CAPACITY = 256;

    private final UnsafeBuffer[] buffers = new UnsafeBuffer[CAPACITY];
    private final int[] offsets = new int[CAPACITY];
    private int count;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    void add(UnsafeBuffer buffer, int offset) {
        buffers[count] = buffer;
        offsets[count] = offset;
        if (++count == CAPACITY) {
            load();
        }
    }

    void load() {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += buffers[i].getLong(offsets[i]);
        }
        loaded = sum;
        count = 0;
    }
}
