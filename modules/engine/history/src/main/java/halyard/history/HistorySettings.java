package halyard.history;

import halyard.events.EventBlock;
import java.util.concurrent.TimeUnit;

/**
 * The sizes of a {@link History}.
 *
 * @param segmentBytes the size at which a log file is full
 * @param chunkBytes the unit in which the log's tail is held, and in which files are written and synced
 * @param batchBytes how much log makes one sorted run
 * @param pageBytes the unit in which a run is read and checked
 * @param slabBytes the unit in which the filter and the counter marks take memory; a power of two
 * @param filterBytes the most that the filter may take
 * @param marksBytes the most that the accounts' counter marks may take
 * @param mergeWidth how many runs of like size are merged into one
 * @param maxProbes how many IDs may have the disk's answer in memory; a quarter as many may be waiting for it
 * @param hashBits how much of an ID's hash is used; under 44 only to provoke collisions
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
        long marksBytes,
        int mergeWidth,
        int maxProbes,
        int hashBits,
        long scrubRestNs,
        long recentBytes) {
    public static final long MIN_MEMORY_BYTES = 16 << 20;

    private static final int KB = 1 << 10;
    private static final int MB = 1 << 20;
    private static final int MAX_BATCH_BYTES = 32 * MB;

    public HistorySettings {
        require(segmentBytes > 0 && chunkBytes >= EventBlock.MAX_LENGTH, "a chunk must hold a block");
        require(batchBytes >= KB && batchBytes <= MAX_BATCH_BYTES, "a batch must be 1 KB to 32 MB");
        require(pageBytes >= 64 && pageBytes <= chunkBytes, "a page must be 64 bytes to a chunk");
        require(slabBytes >= 64 && Integer.bitCount(slabBytes) == 1, "a slab must be a power of two, from 64");
        require(filterBytes >= 2L * slabBytes && marksBytes >= slabBytes, "the filter or the marks are too small");
        require(mergeWidth >= 2 && maxProbes >= 8, "a merge takes at least 2 runs, and lookups 8 probes");
        require(hashBits >= 1 && hashBits <= IdHasher.BITS, "a hash has 1 to 44 bits");
    }

    /** Production sizes that together stay under a cap of at least {@link #MIN_MEMORY_BYTES}. */
    public static HistorySettings forMemory(long capBytes) {
        require(capBytes >= MIN_MEMORY_BYTES, "history needs at least 16 MB of memory");
        int batch = (int) Math.min(MAX_BATCH_BYTES, Long.highestOneBit(capBytes / 16));
        int chunk = Math.min(512 * KB, batch / 16);
        int slab = chunk / 2;
        long marks = Math.min(64 * MB, Long.highestOneBit(capBytes / 8));
        // The tail takes up to 3 batches, its tables 2.5 and the sort 0.75. The rest is probes and file buffers.
        long filter = capBytes - marks - 8L * batch - 4 * MB;
        long scrubRestNs = TimeUnit.MINUTES.toNanos(10);
        return new HistorySettings(
                64 * MB,
                chunk,
                batch,
                4 * KB,
                slab,
                filter,
                marks,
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
                16 * KB, 8 * KB, 2 * KB, 256, 256, 2 * KB, KB, 3, 256, IdHasher.BITS, scrubRestNs, Long.MAX_VALUE);
    }

    /** Archives what is past a cap, in files and batches small enough that the cap holds eight. */
    public HistorySettings keepingRecent(long capBytes) {
        int segment = (int) Math.min(segmentBytes, capBytes / 8);
        int batch = (int) Math.min(batchBytes, Math.max(KB, Long.highestOneBit(capBytes / 8)));
        return new HistorySettings(
                segment,
                chunkBytes,
                batch,
                pageBytes,
                slabBytes,
                filterBytes,
                marksBytes,
                mergeWidth,
                maxProbes,
                hashBits,
                scrubRestNs,
                capBytes);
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

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
