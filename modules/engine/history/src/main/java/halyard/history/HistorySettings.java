package halyard.history;

import halyard.events.EventBlock;
import java.util.concurrent.TimeUnit;

/**
 * The sizes of a {@link History}.
 *
 * @param segmentBytes the size at which a log file is full
 * @param chunkBytes the unit in which the log's tail is held, and in which files are written
 * @param batchBytes how much log makes one sorted run
 * @param pageBytes the unit in which a run is read and checked
 * @param slabBytes the unit in which the filter and the ranges take memory; a power of two
 * @param filterBytes the most that the filter may take, which sets the size of a generation
 * @param rangesBytes the most that the accounts' ranges may take
 * @param mergeWidth how many runs of like size are merged into one
 * @param maxProbes how many IDs may have the disk's answer in memory; a quarter as many may be waiting for it
 * @param hashBits how much of an ID's hash is used; under 63 only to provoke collisions
 * @param scrubRestNs the rest between two passes of the scrub
 * @param recentBytes the cap on the log that stays on the fast disk
 */
public record HistorySettings(
        int segmentBytes,
        int chunkBytes,
        int batchBytes,
        int pageBytes,
        int slabBytes,
        long filterBytes,
        long rangesBytes,
        int mergeWidth,
        int maxProbes,
        int hashBits,
        long scrubRestNs,
        long recentBytes) {
    public static final long MIN_MEMORY_BYTES = 16 << 20;

    private static final int KB = 1 << 10;
    private static final int MB = 1 << 20;
    private static final int MAX_BATCH_BYTES = 32 * MB;
    private static final long MAX_RANGES_BYTES = 1024 * MB;

    /** About 1 GB. */
    private static final long MAX_SLICE_ENTRIES = 128 << 20;

    /** What the filter has left for an entry when it holds two generations. One new ID in 240 then seems known. */
    private static final int LEAST_FILTER_BITS = 12;

    private static final int USUAL_LOG_BYTES_AN_ENTRY = 32;

    public HistorySettings {
        require(segmentBytes > 0 && chunkBytes >= EventBlock.MAX_LENGTH, "a chunk must hold a block");
        require(batchBytes >= KB && batchBytes <= MAX_BATCH_BYTES, "a batch must be 1 KB to 32 MB");
        require(pageBytes >= 64 && pageBytes <= chunkBytes, "a page must be 64 bytes to a chunk");
        require(slabBytes >= 64 && Integer.bitCount(slabBytes) == 1, "a slab must be a power of two, from 64");
        require(
                filterBytes >= 2L * slabBytes && rangesBytes >= Math.max(slabBytes, RangePool.BYTES),
                "the filter or the ranges are too small");
        require(mergeWidth >= 2 && maxProbes >= 8, "a merge takes at least 2 runs, and lookups 8 probes");
        require(hashBits >= 1 && hashBits <= IdHasher.BITS, "a hash has 1 to 63 bits");
    }

    /** Production sizes that together stay under a cap of at least {@link #MIN_MEMORY_BYTES}. */
    public static HistorySettings forMemory(long capBytes) {
        require(capBytes >= MIN_MEMORY_BYTES, "history needs at least 16 MB of memory");
        int batch = (int) Math.min(MAX_BATCH_BYTES, Long.highestOneBit(capBytes / 16));
        int chunk = Math.min(512 * KB, batch / 16);
        int slab = chunk / 2;
        // The tail takes up to 3 batches, its tables 2.5 and the sort 0.75. The rest is probes and file buffers.
        long rest = capBytes - 8L * batch - 4 * MB;
        long ranges = Math.min(MAX_RANGES_BYTES, rest / 8 * 3);
        long scrubRestNs = TimeUnit.MINUTES.toNanos(10);
        return new HistorySettings(
                64 * MB,
                chunk,
                batch,
                4 * KB,
                slab,
                rest - ranges,
                ranges,
                8,
                4096,
                IdHasher.BITS,
                scrubRestNs,
                Long.MAX_VALUE);
    }

    /** Sizes at which runs are made and merged within a few hundred actions. */
    public static HistorySettings tiny() {
        long scrubRestNs = TimeUnit.SECONDS.toNanos(1);
        return new HistorySettings(
                16 * KB, 8 * KB, 2 * KB, 256, 256, 2 * KB, 4 * KB, 3, 256, IdHasher.BITS, scrubRestNs, Long.MAX_VALUE);
    }

    /** Archives what is past a cap, in files and batches small enough that the cap holds eight. */
    public HistorySettings keepingRecent(long capBytes) {
        int segment = (int) Math.min(segmentBytes, capBytes / 8);
        int batch = (int) Math.min(batchBytes, Math.max(KB, Long.highestOneBit(capBytes / 8)));
        return with(segment, batch, capBytes);
    }

    public HistorySettings withBatchBytes(int bytes) {
        return with(segmentBytes, bytes, recentBytes);
    }

    private HistorySettings with(int segment, int batch, long capBytes) {
        return new HistorySettings(
                segment,
                chunkBytes,
                batch,
                pageBytes,
                slabBytes,
                filterBytes,
                rangesBytes,
                mergeWidth,
                maxProbes,
                hashBits,
                scrubRestNs,
                capBytes);
    }

    /** A sync also keeps a writer from getting far ahead of a slow disk. */
    long bytesBetweenSyncs() {
        return 16L * chunkBytes;
    }

    /** How much of the log is compressed as one piece. */
    int frameBytes() {
        return Math.min(PackedFile.MAX_FRAME_BYTES, chunkBytes / 2);
    }

    /** A thin run knows an event's offset to within 2 to this power bytes. */
    int stretchBits() {
        return Math.min(
                ThinFormat.MAX_STRETCH_BITS, Integer.numberOfTrailingZeros(Integer.highestOneBit(8 * pageBytes)));
    }

    /** At the usual sizes, a {@link StubList} stands for 16 GB of log. */
    int stubsInAList() {
        return pageBytes / 16;
    }

    /** How much of the archive may be back on the fast disk. */
    long maxPatchedBytes() {
        return Math.max(recentBytes / 8, 32L * chunkBytes);
    }

    /** A cancel of an order that ended further back than this may wait for a disk read. */
    long keptTailBytes() {
        return 5L * batchBytes / 2;
    }

    /** The most index entries in a batch: just under half of a table's slots. */
    int batchEntries() {
        return batchBytes / 32 * 15 / 16;
    }

    /** How many entries move to the {@link Levels} together. */
    long generationEntries() {
        return filterBytes * Byte.SIZE / LEAST_FILTER_BITS / 2;
    }

    /** A bottom slice is split past this. */
    long sliceEntries() {
        return Math.min(MAX_SLICE_ENTRIES, (long) batchEntries() * pageBytes / 16);
    }

    /** How much log one of the slices' tables covers at most. It is made in memory, at two bytes for each stretch. */
    long maxTableSpan() {
        return (batchBytes / 8L) << stretchBits();
    }

    /** About half a generation of log. An ID that is out of order by less is told from older ones in memory. */
    long periodBytes() {
        return generationEntries() * USUAL_LOG_BYTES_AN_ENTRY / 2;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
