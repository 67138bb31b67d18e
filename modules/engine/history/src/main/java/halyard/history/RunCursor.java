package halyard.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks the entries of a run that lie in a range of hashes. It throws {@link DamageException} on a bad page. */
final class RunCursor {
    /** How much of a former entry's place shares a word with its hash. */
    private static final int FORMER_PLACE_BITS = Long.SIZE - IdHasher.HEAD_BITS;

    long hash;
    long place;

    private final IoBuffer buffer;
    private @Nullable Run run;
    private boolean isFormer;
    private int entryBytes;
    private long base;
    private long lastHash;
    private long lastHomePage;
    private long firstBuffered;
    private int buffered;
    private long page;
    private int pageAt;
    private int count;
    private boolean full;
    private int index;
    // The present page of a thin run, unpacked.
    private long[] hashes = {};
    private long[] places = {};

    /** The buffer holds at least a page, and limits how far the cursor reads ahead. */
    RunCursor(IoBuffer buffer) {
        this.buffer = buffer;
    }

    /** Goes to just before the first entry in a range, both of whose ends count. */
    void seek(Run run, long firstHash, long lastHash) {
        this.run = run;
        this.lastHash = lastHash;
        isFormer = run.kind == Run.Kind.FORMER;
        entryBytes = run.entryBytes;
        base = Place.base(run.start);
        lastHomePage = run.homePage(lastHash);
        buffered = 0;
        // Nearly always the home page is the one. Many entries with one hash can push it far on, so gallop and bisect.
        long low = run.homePage(firstHash);
        long high = low;
        for (long step = 1; isSpilledPast(high, firstHash); step *= 2) {
            low = high + 1;
            high += step;
        }
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (isSpilledPast(middle, firstHash)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (page != low) {
            load(low);
        }
        for (int above = count; index < above; ) {
            int middle = (index + above) >>> 1;
            if (hashAt(middle) < firstHash) {
                index = middle + 1;
            } else {
                above = middle;
            }
        }
    }

    void checkEveryPage(Run run) {
        for (long number = 0; number < run.allPages(); ) {
            number = checkPagesFrom(run, number);
        }
    }

    /** Checks as many as one read gives, and returns the number of the next. The cursor then needs a new seek. */
    long checkPagesFrom(Run source, long number) {
        if (number >= source.allPages()) {
            return number;
        }
        fill(source, number, source.allPages() - number);
        return number + buffered;
    }

    /** The offset of the first block with an entry in a thin run's stretch, or -1. The cursor then needs a new seek. */
    long firstBlockOf(Run source, long stretch) {
        ThinFormat thin = Objects.requireNonNull(source.thin);
        long number = source.pages + stretch / thin.stretchesPerPage();
        if (!source.equals(run) || number != firstBuffered || buffered == 0) {
            run = source;
            fill(source, number);
        }
        char start =
                buffer.view.getChar(Run.ENTRIES_OFFSET + (int) (stretch % thin.stretchesPerPage()) * Character.BYTES);
        return start == ThinFormat.NO_BLOCK ? -1 : thin.startOf(stretch) + start;
    }

    boolean next() {
        while (index == count) {
            if (!full && page >= Math.min(lastHomePage, Objects.requireNonNull(run).pages)) {
                return false;
            }
            load(page + 1);
        }
        if (isThin()) {
            hash = hashes[index];
            place = places[index++];
            return hash <= lastHash;
        }
        hash = hashAt(index);
        place = base + relativePlaceAt(index++);
        return hash <= lastHash;
    }

    private boolean isSpilledPast(long number, long wanted) {
        load(number);
        return full && hashAt(count - 1) < wanted;
    }

    private boolean isThin() {
        return Objects.requireNonNull(run).thin != null;
    }

    private long hashAt(int entry) {
        if (isThin()) {
            return hashes[entry];
        }
        long word = buffer.view.getLong(pageAt + Run.ENTRIES_OFFSET + entry * entryBytes);
        return isFormer ? word >>> FORMER_PLACE_BITS << IdHasher.REST_BITS : word;
    }

    private long relativePlaceAt(int entry) {
        int at = pageAt + Run.ENTRIES_OFFSET + entry * entryBytes;
        long low = Integer.toUnsignedLong(buffer.view.getInt(at + Long.BYTES));
        return isFormer
                ? Place.ofFormer((buffer.view.getLong(at) & ((1L << FORMER_PLACE_BITS) - 1)) << Integer.SIZE | low)
                : (long) buffer.view.getChar(at + Long.BYTES + Integer.BYTES) << Integer.SIZE | low;
    }

    /** Pages past the file's end count as empty. */
    private void load(long number) {
        Run source = Objects.requireNonNull(run);
        page = number;
        index = 0;
        count = 0;
        if (number < source.pages) {
            if (number < firstBuffered || number >= firstBuffered + buffered) {
                fill(source, number);
            }
            pageAt = (int) (number - firstBuffered) * source.pageBytes;
            count = buffer.view.getInt(pageAt + Run.COUNT_OFFSET);
        }
        if (source.thin == null) {
            full = count == source.entriesPerPage();
        } else {
            unpack(source.thin);
        }
    }

    private void unpack(ThinFormat thin) {
        full = (count & ThinFormat.FULL) != 0;
        count &= ~ThinFormat.FULL;
        if (count > hashes.length) {
            hashes = new long[2 * count];
            places = new long[2 * count];
        }
        thin.read(buffer.view, pageAt, count, hashes, places);
    }

    private void fill(Run source, long number) {
        fill(source, number, Math.max(1, Math.min(lastHomePage + 1, source.pages) - number));
    }

    private void fill(Run source, long number, long wanted) {
        firstBuffered = number;
        buffered = (int) Math.min(wanted, buffer.capacity() / source.pageBytes);
        int length = buffered * source.pageBytes;
        boolean intact = source.file.read(source.positionOf(number), buffer.range(0, length)) == length;
        for (int i = 0; intact && i < buffered; i++) {
            int at = i * source.pageBytes;
            intact = buffer.view.getInt(at) == source.checksum(buffer, at, number + i);
        }
        if (!intact) {
            buffered = 0;
            throw new DamageException(source);
        }
    }
}
