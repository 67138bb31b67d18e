package halyard.engine;

import halyard.book.Books;
import halyard.history.HistorySettings;
import halyard.journal.JournalSettings;
import halyard.runtime.DirectMemory;
import halyard.venue.Tuning;

/**
 * How an engine divides its direct memory. After the buffers, IDs get up to a third and the books the rest.
 *
 * @param idBytes each replica's cap for client IDs
 * @param orders how many resting orders each replica has room for, whatever their IDs and prices
 * @param backlogBytes the heap that all replicas together have for the compressed journal of one that is far behind
 */
public record MemoryBudget(long totalBytes, long idBytes, long orders, long backlogBytes) {
    /** Four shards' full risk controls fit in it, beside their books. */
    public static final long LEAST_DEFAULT_HEAP_MB = 640;

    private static final long MB = 1 << 20;
    /** The commit log, sockets, spare pages and the warm-up's venue. */
    private static final long BUFFERS_OF_THE_NODE = 256 * MB;
    /** Mostly the journal's tail, and the least of the sequencer's IDs. */
    private static final long BUFFERS_OF_A_SHARD = 60 * MB;

    private static final int PARTS_FOR_ONE_OF_IDS = 3;
    /** A replica that copies a checkpoint holds its old books too, and a sweep of a whole book is held as events. */
    private static final int COPIES_OF_THE_BOOKS = 2;
    /** Its queues, and the IDs in flight. */
    private static final long HEAP_OF_A_SHARD = 16 * MB;
    /** With all the protections, trips, fences, limits and blocks that it may have. Sessions and positions lie in the books' pages. */
    static final long HEAP_OF_RISK_CONTROLS = 96 * MB;
    /** For the sort that loads a checkpoint, and the index that fill-or-kills may leave. */
    private static final long HEAP_OF_AN_ORDER = 72;
    /** The fills of one action wait on the heap for its ack. This is counted for one shard only. */
    private static final int HEAP_TO_SWEEP_AN_ORDER = 160;
    /** Backlogs get so small a part of the orders' heap because less costs only a little time. */
    private static final int PARTS_FOR_ONE_OF_BACKLOGS = 12;
    /** An auction's volumes are exact for only a little more. */
    private static final long MOST_ORDERS = 17_000_000;

    static MemoryBudget ofThisProcess(int shards, Tuning tuning) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long directBytes = DirectMemory.STATED_LIMIT;
        return divide(directBytes == 0 ? heapBytes : directBytes, heapBytes, shards, tuning);
    }

    /** The least direct memory that an engine runs with. */
    public static long leastMb(int shards) {
        return (buffersOf(shards) + shards * HistorySettings.MIN_MEMORY_BYTES * PARTS_FOR_ONE_OF_IDS) / MB;
    }

    /** Enough to have 12 million entries compressed. */
    static long mostForBacklogs(JournalSettings journal) {
        return 12L * journal.memory();
    }

    private static long buffersOf(int shards) {
        return BUFFERS_OF_THE_NODE + shards * BUFFERS_OF_A_SHARD;
    }

    /** Throws if the memory is too little to run with. */
    static MemoryBudget divide(long directBytes, long heapBytes, int shards, Tuning tuning) {
        if (directBytes < leastMb(shards) * MB) {
            throw new IllegalArgumentException(
                    "an engine with " + shards + " shards needs a memory budget of at least "
                            + leastMb(shards) + " MB, and this one has " + directBytes / MB
                            + "; give it fewer shards or a larger machine, or set -XX:MaxDirectMemorySize in HALYARD_JAVA_OPTS");
        }
        if (heapBytes < 2L * shards * HEAP_OF_A_SHARD) {
            throw new IllegalArgumentException("an engine with " + shards + " shards needs a heap of at least "
                    + 2L * shards * HEAP_OF_A_SHARD / MB + " MB, and this one has " + heapBytes / MB
                    + "; set -Xmx in HALYARD_JAVA_OPTS");
        }
        long ofAShard = (directBytes - buffersOf(shards)) / shards;
        long idBytes = Math.min(tuning.idMemoryMb() * MB, ofAShard / PARTS_FOR_ONE_OF_IDS);
        long byDirect = (ofAShard - idBytes) / COPIES_OF_THE_BOOKS / Books.MOST_BYTES_AN_ORDER;
        long freeHeap = heapBytes - shards * HEAP_OF_A_SHARD;
        // A heap that is too small for full tables must still leave room for orders.
        long heapOfOrders = Math.max(freeHeap / 3, freeHeap - shards * HEAP_OF_RISK_CONTROLS);
        long backlogBytes = Math.min(
                heapOfOrders / PARTS_FOR_ONE_OF_BACKLOGS,
                mostForBacklogs(JournalSettings.withSegmentMb(tuning.journalSegmentMb())));
        long byHeap = (heapOfOrders - backlogBytes) / (HEAP_TO_SWEEP_AN_ORDER + shards * HEAP_OF_AN_ORDER);
        return new MemoryBudget(directBytes, idBytes, Math.min(MOST_ORDERS, Math.min(byDirect, byHeap)), backlogBytes);
    }

    @Override
    public String toString() {
        return "has a memory budget of " + totalBytes / MB + " MB: for each shard, " + idBytes / MB + " MB for IDs and "
                + orders + " resting orders";
    }
}
