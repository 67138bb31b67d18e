package halyard.history;

import halyard.runtime.DiskFile;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A copy of the {@link IdRanges} on disk, made now and then. After a restart they catch up from the log. */
final class RangesFile {
    static final String NAME = "ranges";

    private static final String UNFINISHED = NAME + RunWriter.UNFINISHED;

    private static final String TAKEN = "history: took a peer's ranges";

    /** What releases before 0.3.0 kept in its place. */
    private static final List<String> FORMER_NAMES = List.of("counters", "counters" + RunWriter.UNFINISHED);

    /** The log grows by this many times the file's size between two copies. */
    private static final int LOG_BYTES_PER_BYTE = 8;

    /** Small ranges would otherwise be copied after every page that they catch up on. */
    private static final long CATCH_UP_BYTES_A_COPY = 256 << 20;

    // A record is a checksum, its own length, a page's number, and the used part of each of that page's pools.
    private static final int LENGTH_OFFSET = 4;
    private static final int NUMBER_OFFSET = 8;
    private static final int CONTENT_OFFSET = 16;

    /** In place of a page's number, in the first record. */
    private static final int STEMS = -1;

    final IdRanges ranges;

    private final Storage storage;
    private final RangePool pool = new RangePool();
    private @Nullable IoBuffer record;
    private long savedEnd;
    private boolean isDamaged;
    private @Nullable IndexWish draft;

    /** What the other peer's ranges were, while a copy is in doubt. */
    private @Nullable DigestAt secondOpinion;

    private boolean peersDiffer;

    /** Loads the ranges at start-up, or deletes a file that is of no use. */
    RangesFile(Storage storage, long seed, long logEnd) {
        this.storage = storage;
        var wanted = IdRanges.Layout.of(storage.settings, seed);
        List<String> names = storage.disk.list();
        FORMER_NAMES.stream().filter(names::contains).forEach(storage.disk::delete);
        IdRanges stored = names.contains(NAME) ? load(wanted, logEnd) : null;
        if (stored == null && names.contains(NAME)) {
            storage.loop.log("history: its ranges are of no use, and will be rebuilt from the log");
            storage.disk.delete(NAME);
            storage.disk.syncFolder();
        }
        ranges = stored != null ? stored : new IdRanges(storage, wanted, 0);
        savedEnd = ranges.end();
    }

    long savedEnd() {
        return savedEnd;
    }

    /** Only if the ranges lack twice as much of the log up to an offset as a stored copy ever should. */
    boolean wantsCopy(long offset) {
        return !peersDiffer
                && !ranges.isInDoubt()
                && offset - ranges.end()
                        > 2 * (ranges.layout.bytes() * LOG_BYTES_PER_BYTE + storage.settings.batchBytes());
    }

    /** Has the file written again. */
    void onDamaged() {
        isDamaged = true;
    }

    /** A peer's file is in {@link IndexExchange#DRAFT}. */
    void offerDraft(IndexWish wish, @Nullable DigestAt opinion) {
        draft = wish;
        secondOpinion = opinion;
        if (opinion != null) {
            ranges.doubtUntil(opinion.offset());
        }
    }

    boolean hasDraft() {
        return draft != null;
    }

    /** A job that takes a peer's ranges or saves these, or null if none is due. Nothing may be added while it runs. */
    @Nullable
    Job nextJob(boolean isCatchingUp) {
        if (draft != null) {
            return new Adopt(draft);
        }
        if (ranges.isInDoubt()) {
            return ranges.end() >= ranges.proofOffset() ? new Prove(Objects.requireNonNull(secondOpinion)) : null;
        }
        long dueBytes = Math.max(ranges.usedBytes * LOG_BYTES_PER_BYTE, isCatchingUp ? CATCH_UP_BYTES_A_COPY : 0);
        return isDamaged || ranges.end() - savedEnd > dueBytes ? new Save() : null;
    }

    /** Whether every record that an intact header announces is intact too. */
    static boolean isIntact(Folder folder, DiskFile file, long[] header) {
        return readRecords(folder, file, header, (content, number) -> {});
    }

    /** Blocks. The {@link IdRanges#digest} of the file, or null if that is missing, damaged or of another layout. */
    static @Nullable DigestAt storedDigest(Storage storage, long layout) {
        if (!storage.disk.list().contains(NAME)) {
            return null;
        }
        try (DiskFile file = storage.disk.open(NAME)) {
            long[] header = FileHeader.read(file, NAME);
            if (header == null || layoutIn(header).fingerprint() != layout) {
                return null;
            }
            var digest = new MutableLong();
            boolean isIntact = readRecords(
                    storage,
                    file,
                    header,
                    (content, page) -> digest.set(digestAfter(digest.get(), layoutIn(header), content, page)));
            return isIntact ? new DigestAt(endIn(header), digest.get()) : null;
        }
    }

    private static long digestAfter(long digest, IdRanges.Layout layout, DirectBuffer content, int page) {
        if (page == STEMS) {
            return IndexDigest.ofWords(digest, content, CONTENT_OFFSET, CONTENT_OFFSET + layout.pageBytes());
        }
        long after = digest;
        var saved = new RangePool();
        var memory = new UnsafeBuffer(content);
        for (int i = 0, at = CONTENT_OFFSET; i < layout.poolsPerPage(); i++, at += saved.usedBytes()) {
            after = saved.wrap(memory, at).digestAfter(after);
        }
        return after;
    }

    /** Another layout takes the whole log to build, so the stored one stays unless memory has doubled or halved. */
    private @Nullable IdRanges load(IdRanges.Layout wanted, long logEnd) {
        try (DiskFile file = storage.disk.open(NAME)) {
            long[] header = FileHeader.read(file, NAME);
            if (header == null || header[0] != wanted.seed() || endIn(header) > logEnd) {
                return null;
            }
            var layout = layoutIn(header);
            if (layout.bytes() >= 2 * wanted.bytes() || wanted.bytes() >= 2 * layout.bytes()) {
                return null;
            }
            var loaded = new IdRanges(storage, layout, endIn(header));
            return readRecords(storage, file, header, (content, number) -> restore(loaded, content, number))
                    ? loaded
                    : null;
        }
    }

    /** How much of the log a file with this header covers. */
    static long endIn(long[] header) {
        return header[4];
    }

    private static IdRanges.Layout layoutIn(long[] header) {
        return new IdRanges.Layout(header[0], (int) header[1], (int) header[2], header[3]);
    }

    private void restore(IdRanges into, DirectBuffer content, int page) {
        if (page == STEMS) {
            into.stems.restore(content, CONTENT_OFFSET);
            return;
        }
        int count = into.layout.poolsPerPage();
        for (int i = 0, at = CONTENT_OFFSET; i < count; i++, at += pool.usedBytes()) {
            int before = into.make(page * count + i, pool).usedBytes();
            pool.restore(content, at);
            into.usedBytes += pool.usedBytes() - before;
        }
    }

    private static boolean readRecords(Folder folder, DiskFile file, long[] header, ObjIntConsumer<DirectBuffer> then) {
        IoBuffer record = folder.allocate(CONTENT_OFFSET + (int) header[1]);
        for (long position = FileHeader.LENGTH; position < header[5]; ) {
            int length = readRecord(file, header, position, record);
            if (length == 0) {
                return false;
            }
            then.accept(record.view, record.view.getInt(NUMBER_OFFSET));
            position += length;
        }
        return true;
    }

    /** Returns its length, or 0 if it is damaged. */
    private static int readRecord(DiskFile file, long[] header, long position, IoBuffer record) {
        int read = file.read(position, record.range(0, record.capacity()));
        int length = record.view.getInt(LENGTH_OFFSET);
        boolean isIntact = length >= CONTENT_OFFSET
                && length <= read
                && record.view.getInt(0) == checksum(record, length, position, endIn(header));
        return isIntact ? length : 0;
    }

    private static int checksum(IoBuffer record, int length, long position, long end) {
        return record.checksum(LENGTH_OFFSET, length - LENGTH_OFFSET)
                ^ Long.hashCode((end * 31 + position) * 0x9E3779B97F4A7C15L);
    }

    /** Reads the file a record at a time, on one helper thread. A file that replaces it meanwhile needs no check. */
    final class Check {
        private @Nullable IoBuffer buffer;
        private long end;
        private long position;

        boolean isUnderWay() {
            return position > 0;
        }

        /** Returns false if the file is missing or damaged. */
        boolean step() {
            long from = position;
            position = 0;
            if (from == 0 && !storage.disk.list().contains(NAME)) {
                return false;
            }
            if (buffer == null) {
                buffer = storage.allocate(CONTENT_OFFSET + ranges.layout.pageBytes());
            }
            try (DiskFile file = storage.disk.open(NAME)) {
                long[] header = FileHeader.read(file, NAME);
                if (header == null || (from > 0 && endIn(header) != end)) {
                    return header != null;
                }
                end = endIn(header);
                from = Math.max(from, FileHeader.LENGTH);
                int length = readRecord(file, header, from, buffer);
                position = length > 0 && from + length < header[5] ? from + length : 0;
                return length > 0;
            }
        }
    }

    /** Damage may stop it halfway. Each pool that it has overwritten then covers more than before, if the peer was right. */
    private final class Adopt implements Job {
        private final IndexWish wish;
        private boolean isTaken;

        Adopt(IndexWish wish) {
            this.wish = wish;
        }

        @Override
        public boolean step() {
            try (DiskFile file = storage.disk.open(IndexExchange.DRAFT)) {
                long[] header = FileHeader.read(file, NAME);
                if (header != null
                        && layoutIn(header).equals(ranges.layout)
                        && wish.isMetBy(0, endIn(header))
                        && endIn(header) > ranges.added()
                        && endIn(header) <= ranges.proofOffset()) {
                    isTaken = readRecords(storage, file, header, (content, number) -> restore(ranges, content, number));
                    if (isTaken) {
                        ranges.skipTo(endIn(header));
                    } else if (ranges.isInDoubt()) {
                        ranges.clear();
                    }
                }
            }
            storage.disk.delete(IndexExchange.DRAFT);
            return true;
        }

        @Override
        public void end(boolean complete) {
            if (!isTaken) {
                ranges.endDoubt();
            } else if (!ranges.isInDoubt()) {
                storage.loop.log(TAKEN);
            }
            draft = null;
        }
    }

    /** Compares a peer's ranges with the other peer's, once the log has brought them to the same offset. */
    private final class Prove implements Job {
        private final DigestAt opinion;
        private boolean agrees;

        Prove(DigestAt opinion) {
            this.opinion = opinion;
        }

        @Override
        public boolean step() {
            agrees = opinion.equals(new DigestAt(ranges.added(), ranges.digest()));
            if (!agrees) {
                ranges.clear();
            }
            return true;
        }

        @Override
        public void end(boolean complete) {
            storage.loop.log(agrees ? TAKEN : IndexExchange.PEERS_DIFFER);
            peersDiffer = !agrees;
            ranges.endDoubt();
        }
    }

    private final class Save implements Job {
        private final IdRanges.Layout layout = ranges.layout;
        private final long end = ranges.end();
        private @Nullable DiskFile file;
        private int page = STEMS;
        private long position = FileHeader.LENGTH;

        @Override
        public boolean step() {
            if (file == null) {
                file = storage.open(UNFINISHED);
                file.truncate(0);
            }
            for (long limit = position + storage.settings.chunkBytes();
                    position < limit && page < layout.pages();
                    page++) {
                if (page == STEMS || ranges.find(page * layout.poolsPerPage(), pool)) {
                    writeRecord(file);
                }
            }
            if (page < layout.pages()) {
                file.sync();
                return false;
            }
            storage.writeHeader(
                    file, layout.seed(), layout.pageBytes(), layout.pages(), layout.tickBytes(), end, position);
            file.sync();
            storage.close(file);
            storage.disk.rename(UNFINISHED, NAME);
            storage.disk.syncFolder();
            return true;
        }

        @Override
        public void end(boolean complete) {
            savedEnd = end;
            isDamaged = false;
        }

        private void writeRecord(DiskFile out) {
            if (record == null) {
                record = storage.allocate(CONTENT_OFFSET + layout.pageBytes());
            }
            int length = CONTENT_OFFSET;
            if (page == STEMS) {
                record.view.putBytes(length, ranges.stems.slots, 0, layout.pageBytes());
                length += layout.pageBytes();
            } else {
                for (int i = 0; i < layout.poolsPerPage(); i++, length += pool.usedBytes()) {
                    ranges.make(page * layout.poolsPerPage() + i, pool).save(record.view, length);
                }
            }
            record.view.putInt(LENGTH_OFFSET, length);
            record.view.putInt(NUMBER_OFFSET, page);
            record.view.putInt(0, checksum(record, length, position, end));
            out.write(position, record.range(0, length));
            position += length;
        }
    }
}
