package halyard.history;

import halyard.orders.ClientId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One blocked Bloom filter over the young runs, so that a lookup costs one cache line however many runs there are. It is
 * never stored: it is built from the runs' checked pages.
 *
 * <p>It is made of slabs of one size, each for a range of hashes. It grows by splitting one range at a time, until it
 * reaches its cap; after that it gets fuller. When a generation has moved to the {@link Levels}, each slab is built
 * again without it.
 *
 * <p>A former run may have another seed, which puts an ID in another slab than the run that replaces it does. So when one
 * goes, every slab is topped up from the present runs before any is built again.
 *
 * <p>The indexer's thread sets bits while the loop's reads them. That is
 * safe because no bit is ever cleared, and none is needed before its run is handed to the loop.
 */
final class IdFilter {
    private static final int BITS_PER_ENTRY = 24;
    private static final int LINE_BYTES = 64;
    private static final int LINE_WORDS = LINE_BYTES / Long.BYTES;

    /** The bits for all hashes that share their first {@code depth} bits with {@code firstHash}, from a log offset on. */
    private record Slab(IoBuffer memory, UnsafeBuffer bits, long firstHash, int depth, long start) {
        long lastHash() {
            return firstHash + (IdHasher.MAX_HASH >>> depth);
        }

        /** The next slab's first, or -1 after the last. */
        long hashAfter() {
            return lastHash() == IdHasher.MAX_HASH ? -1 : lastHash() + 1;
        }
    }

    private final Storage storage;
    private final Runs runs;

    private final int maxSlabs;

    private View view;

    private @Nullable IoBuffer spare;
    private @Nullable RunCursor cursor;
    private int slabCount;
    private int loadDepth;
    private int clearings;
    /** The first hash of the next range to load, or once all are loaded, to split. */
    private long nextHash;

    /** The levels' end when the slabs were last looked through, and the first hash that is yet to be, or -1. */
    private long reviewedStart;

    private long nextToReview = -1;
    /** The former runs that there were when the latest top-up began, and the first hash that it has yet to reach, or -1. */
    private int formerCount;

    private long nextToTopUp = -1;

    IdFilter(Storage storage, Runs runs, long maxBytes) {
        this.storage = storage;
        this.runs = runs;
        HistorySettings settings = storage.settings;

        maxSlabs = (int) Math.min(1 << 20, Math.max(1, maxBytes / settings.slabBytes() - 1));
        view = new View(
                new Slab[BitUtil.findNextPositivePowerOfTwo(maxSlabs)],
                Integer.numberOfTrailingZeros(settings.slabBytes() / LINE_BYTES),
                runs.formerHashers(),
                runs.levels().end());
    }

    /** Unloads it, so that it rules nothing out until the runs are whole. A job that is under way comes to nothing. */
    void clear() {
        clearings++;
        view = new View(new Slab[view.directory.length], view.lineBits, runs.formerHashers(), 0);
        slabCount = 0;
        nextHash = 0;
    }

    boolean isLoaded() {
        return slabCount >= 1 << loadDepth;
    }

    View view() {
        return view;
    }

    /** For the indexer's thread. The batch is sorted, so this is one sweep. */
    void add(Batch batch, long batchEnd) {
        for (int i = 0; batchEnd > view.start && i < batch.count(); i++) {
            Slab slab = view.slabOf(batch.hash(i));
            if (slab != null) {
                add(slab, batch.hash(i));
            }
        }
    }

    /** A job that loads, tops up, splits or renews one range, or null if none is due. No run may be added while it runs. */
    @Nullable
    Job nextJob() {
        // It makes room for the next batch ahead of time.
        long entries = runs.entries() == 0 ? 0 : runs.entries() + storage.settings.batchEntries();
        long wanted = Math.min(maxSlabs, entries * BITS_PER_ENTRY / Byte.SIZE / storage.settings.slabBytes() + 1);
        if (!runs.isWhole()) {
            return null;
        }
        if (formerCount != runs.formerCount()) {
            formerCount = runs.formerCount();
            nextToTopUp = 0;
        }
        Slab lacking = nextToTopUp < 0 ? null : view.slabOf(nextToTopUp);
        if (lacking != null) {
            return new TopUp(lacking);
        }
        nextToTopUp = -1;
        if (slabCount == 0) {
            loadDepth = Long.numberOfTrailingZeros(Long.highestOneBit(wanted));
        }
        Slab old = view.slabOf(nextHash);
        if (old == null || slabCount < wanted) {
            return new Build(old, old != null);
        }
        Slab stale = runs.hasFormer() ? null : nextStale();
        return stale == null ? null : new Build(stale, false);
    }

    private @Nullable Slab nextStale() {
        if (reviewedStart < runs.levels().end()) {
            reviewedStart = runs.levels().end();
            nextToReview = 0;
        }
        while (nextToReview >= 0) {
            Slab slab = Objects.requireNonNull(view.slabOf(nextToReview));
            if (slab.start < runs.levels().end()) {
                return slab;
            }
            nextToReview = slab.hashAfter();
        }
        return null;
    }

    private void addAll(Slab slab, List<Run> sources) {
        if (cursor == null) {
            cursor = new RunCursor(storage.allocate(storage.settings.chunkBytes()));
        }
        for (Run run : sources) {
            cursor.seek(run, slab.firstHash, slab.lastHash());
            while (cursor.next()) {
                add(slab, cursor.hash);
            }
        }
    }

    private void add(Slab slab, long hash) {
        int at = view.line(slab, hash);
        slab.bits.boundsCheck(at, LINE_BYTES);
        byte[] array = slab.bits.byteArray();
        long line = slab.bits.addressOffset() + at;
        long choices = choices(hash);
        for (int word = 0; word < LINE_WORDS; word++, choices >>>= 6, line += Long.BYTES) {
            UnsafeApi.putLong(array, line, UnsafeApi.getLong(array, line) | 1L << choices);
        }
    }

    /** Six bits for each word of the line, which pick one of its bits. */
    private static long choices(long hash) {
        long mixed = IdHasher.head(hash) * 0x9E3779B97F4A7C15L;
        return ((mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L) >>> 16;
    }

    /** The slabs at one moment. Any thread may read it, until the filter has a later view. */
    static final class View {
        /** It says nothing of the log before this offset. */
        final long start;

        /** By the first bits of a hash. A range without a slab is not loaded yet, and may hold anything. */
        private final @Nullable Slab[] directory;

        private final int directoryShift;
        private final int lineBits;
        private final IdHasher[] formerHashers;

        private View(@Nullable Slab[] directory, int lineBits, IdHasher[] formerHashers, long start) {
            this.start = start;
            this.formerHashers = formerHashers;
            this.directory = directory;
            this.lineBits = lineBits;
            directoryShift = IdHasher.BITS - Integer.numberOfTrailingZeros(directory.length);
        }

        boolean mayHold(long hash, int account, int instrument, ClientId id) {
            boolean found = mayHold(hash);
            for (int i = 0; !found && i < formerHashers.length; i++) {
                found = mayHold(formerHashers[i].hash(account, instrument, id));
            }
            return found;
        }

        private boolean mayHold(long hash) {
            Slab slab = slabOf(hash);
            if (slab == null) {
                return true;
            }
            int line = line(slab, hash);
            long choices = choices(hash);
            long present = 1;
            for (int word = 0; word < LINE_WORDS; word++, choices >>>= 6) {
                present &= slab.bits.getLong(line + word * Long.BYTES) >>> choices;
            }
            return present != 0;
        }

        /** Loads the lines of these hashes into the cache, all at once. The result means nothing, but must be kept. */
        long warm(long[] hashes, int count) {
            long sum = 0;
            for (int i = 0; i < count; i++) {
                Slab slab = slabOf(hashes[i]);
                sum += slab == null ? 0 : slab.bits.getLong(line(slab, hashes[i]));
            }
            return sum;
        }

        private View with(Slab slab) {
            @Nullable Slab[] changed = directory.clone();
            int last = (int) (slab.lastHash() >>> directoryShift);
            Arrays.fill(changed, (int) (slab.firstHash >>> directoryShift), last + 1, slab);
            return new View(changed, lineBits, formerHashers, Math.max(start, slab.start));
        }

        private @Nullable Slab slabOf(long hash) {
            return directory[(int) (hash >>> directoryShift)];
        }

        /** Lines follow the order of hashes, so that a sorted run is added in one sweep. */
        private int line(Slab slab, long hash) {
            return (int) ((hash - slab.firstHash) >>> (IdHasher.BITS - slab.depth - lineBits)) * LINE_BYTES;
        }
    }

    private final class TopUp implements Job {
        private final Slab slab;
        private final List<Run> sources = runs.hold(runs.serving());

        TopUp(Slab slab) {
            this.slab = slab;
        }

        @Override
        public boolean step() {
            addAll(slab, sources);
            return true;
        }

        @Override
        public void end(boolean complete) {
            runs.release(sources);
            if (complete) {
                nextToTopUp = slab.hashAfter();
            }
        }
    }

    private final class Build implements Job {
        private final @Nullable Slab old;
        private final List<Run> sources = runs.hold(runs.serving());
        private final long start = runs.levels().end();
        private final int clearingsAtStart = clearings;
        private final boolean splits;
        private final List<Slab> made = new ArrayList<>();

        Build(@Nullable Slab old, boolean splits) {
            this.splits = splits;
            this.old = old;
        }

        @Override
        public boolean step() {
            if (old == null) {
                build(nextHash, loadDepth);
            } else if (!splits) {
                build(old.firstHash, old.depth);
            } else {
                build(build(nextHash, old.depth + 1).lastHash() + 1, old.depth + 1);
            }
            return true;
        }

        @Override
        public void end(boolean complete) {
            runs.release(sources);
            if (!complete || clearings != clearingsAtStart) {
                return;
            }
            for (Slab slab : made) {
                view = view.with(slab);
            }
            spare = old == null ? null : old.memory;
            if (old == null || splits) {
                nextHash = (made.get(made.size() - 1).lastHash() + 1) & IdHasher.MAX_HASH;
                slabCount++;
            }
        }

        private Slab build(long firstHash, int depth) {
            IoBuffer memory = spare != null ? spare : storage.allocate(storage.settings.slabBytes());
            spare = null;
            memory.zero();
            var slab = new Slab(memory, memory.view, firstHash, depth, start);
            addAll(slab, sources);
            made.add(slab);
            return slab;
        }
    }
}
