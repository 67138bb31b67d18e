package halyard.history;

import halyard.events.EventBlock;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a history's folder from outside its replica, which may be running. It changes nothing. Every call blocks. */
public final class StoredHistory implements AutoCloseable {
    /** A file of the log, and how much of it lies before some offset. */
    public record Part(String name, long bytes) {}

    // Only the size of a read is taken from them.
    private static final HistorySettings SETTINGS = HistorySettings.forMemory(256 << 20);

    private final Folder folder;
    private final Segments segments;
    private final LogReader reader;
    private final @Nullable Missing missing;
    private long end;

    /** Throws {@link IllegalStateException} if the log has another format version. */
    public StoredHistory(Disk disk) {
        folder = new Folder(disk, SETTINGS);
        missing = Missing.read(disk);
        segments = new Segments(folder);
        reader = LogReader.withArchive(folder, segments, SETTINGS.chunkBytes());
        refresh();
    }

    /** Takes in what the replica has written since. */
    public void refresh() {
        segments.survey();
        end = segments.count() == 0 ? 0 : endOf(segments.start(segments.count() - 1));
    }

    /** Whether an emptied replica had yet to fetch this offset from its peers when this was opened. */
    public boolean isStillToFetch(long offset) {
        return missing != null && missing.includes(offset);
    }

    /** Whether there was any such offset. */
    public boolean hasEventsToFetch() {
        return missing != null && missing.length() > 0;
    }

    /** Where the files ended at the last {@link #refresh}, which may be inside a block. */
    public long end() {
        return end;
    }

    /** Where the block at an offset lies in {@link #buffer}, or -1 if it is not there whole and intact. */
    public int find(long offset) {
        try {
            return segments.indexOf(offset) < 0 ? -1 : reader.load(offset);
        } catch (DamageException e) {
            return -1;
        }
    }

    public DirectBuffer buffer() {
        return reader.buffer();
    }

    /** Whether the files end within the block at an offset, as they do while it is being written. */
    public boolean endsWithinBlock(long offset) {
        if (end - offset < EventBlock.HEADER_LENGTH
                || segments.stubs.at(offset) != null
                || segments.indexOf(offset) != segments.count() - 1) {
            return end - offset < EventBlock.HEADER_LENGTH;
        }
        var header = ByteBuffer.allocate(EventBlock.HEADER_LENGTH);
        DiskFile file = segments.open(segments.start(segments.count() - 1));
        file.read(Segments.positionInFile(segments.start(segments.count() - 1), offset), header);
        folder.close(file);
        int length = EventBlock.length(new UnsafeBuffer(header), 0);
        return length <= EventBlock.MAX_LENGTH && length > end - offset;
    }

    /** The offset of a block that starts a group at or before a position, and near it unless damage is in the way. */
    public long offsetBefore(long position) {
        // The end of a log that is being written can't be relied on.
        long limit = end - EventBlock.MAX_LENGTH;
        try {
            return limit <= 0 || segments.start(0) > 0
                    ? 0
                    : new BlockFinder(segments, reader, SETTINGS.chunkBytes()).find(position, limit);
        } catch (DamageException e) {
            return 0;
        }
    }

    /** The path in the folder of the file that should hold an offset. A file that ends just there has lost its successor, or its own end. */
    public String fileNameOf(long offset) {
        int index = segments.indexOf(offset);
        if (index < 0) {
            return Segments.name(0);
        }
        long start = segments.start(index);
        if (offset >= endOf(start)) {
            return Segments.name(offset);
        }
        Stub stub = segments.stubOf(start);
        return stub != null ? Archive.PATH + stub.nameInArchive() : Segments.name(start);
    }

    private long endOf(long start) {
        DiskFile file = segments.openIfThere(start);
        long size = file == null ? 0 : file.size();
        if (file != null) {
            folder.close(file);
        }
        Stub stub = segments.stubOf(start);
        return stub != null ? stub.end() : start + Math.max(0, size - FileHeader.LENGTH);
    }

    /** Where the next file after an offset starts, or the end. */
    public long nextFileAfter(long offset) {
        int next = segments.indexOf(offset) + 1;
        return next < segments.count() ? segments.start(next) : end;
    }

    /**
     * The first offset before a limit at which an intact block should start and doesn't, or -1. It skips what is archived.
     *
     * @param bytesElsewhere the size of a file that is left out on purpose, by its name, and 0 for any other
     */
    public long firstBreakBefore(long limit, ToLongFunction<String> bytesElsewhere) {
        for (long offset = 0; offset < limit; ) {
            Stub stub = segments.stubs.at(offset);
            int block = stub == null ? find(offset) : -1;
            if (stub != null) {
                offset = stub.end();
            } else if (block >= 0) {
                offset += EventBlock.length(buffer(), block);
            } else {
                long leftOut = bytesElsewhere.applyAsLong(Segments.name(offset)) - FileHeader.LENGTH;
                if (leftOut <= 0) {
                    return offset;
                }
                offset += leftOut;
            }
        }
        return -1;
    }

    /** Those that are not archived. */
    public List<Part> partsBefore(long offset) {
        return IntStream.range(0, segments.indexOf(offset - 1) + 1)
                .filter(index -> segments.stubOf(segments.start(index)) == null)
                .mapToObj(index -> new Part(
                        Segments.name(segments.start(index)),
                        Segments.positionInFile(
                                segments.start(index), Math.min(offset, nextFileAfter(segments.start(index))))))
                .toList();
    }

    /**
     * Completes a copy of {@link #partsBefore}. Returns the files that it needs in its own archive. One that is archived
     * but reaches past the offset is unpacked instead, since a copy must end there.
     */
    public List<String> completeCopy(Disk copy, long offset) {
        List<Stub> archived = new ArrayList<>();
        for (Stub stub : segments.surveyedStubs()) {
            copy.delete(Segments.name(stub.start())); // It may have been archived while it was being copied.
            if (stub.end() <= offset) {
                archived.add(stub);
            } else if (stub.start() < offset) {
                try (DiskFile file = copy.open(Segments.name(stub.start()))) {
                    unpack(segments.indexOf(stub.start()), offset, file);
                    file.sync();
                }
            }
        }
        if (!archived.isEmpty()) {
            new StubList(1, archived).save(new Folder(copy, SETTINGS));
        }
        return archived.stream().map(Stub::nameInArchive).toList();
    }

    /** It stops at damage, which verifying the copy then finds. */
    private void unpack(int index, long limit, DiskFile file) {
        FileHeader.write(file, segments.start(index));
        long offset = segments.start(index);
        for (int block = find(offset); offset < limit && block >= 0; block = find(offset)) {
            byte[] bytes = new byte[EventBlock.length(buffer(), block)];
            buffer().getBytes(block, bytes);
            file.write(Segments.positionInFile(segments.start(index), offset), ByteBuffer.wrap(bytes));
            offset += bytes.length;
        }
    }

    /** The archive's files that are damaged or missing. {@link #find} doesn't miss blocks that were recalled from them. */
    public List<String> badArchivedFiles() {
        List<String> bad = new ArrayList<>();
        for (Stub stub : segments.surveyedStubs()) {
            try {
                var check = new ArchiveCheck(folder, stub, stub.nameInArchive());
                while (!check.step(SETTINGS.chunkBytes())) {}
            } catch (UncheckedIOException e) {
                bad.add(Archive.PATH + stub.nameInArchive());
            }
        }
        return bad;
    }

    /** How much of the log has moved to the archive. */
    public long archivedBytes() {
        return segments.surveyedStubs().stream()
                .mapToLong(stub -> stub.end() - stub.start())
                .sum();
    }

    /** Where each file of the log starts. */
    public long[] fileStarts() {
        return IntStream.range(0, segments.count()).mapToLong(segments::start).toArray();
    }

    public StoredIndex index() {
        return new StoredIndex(folder, end);
    }

    /** The files of the log whose headers are damaged, or are another file's. A list of stubs is all headers. */
    public List<String> badHeaders() {
        List<String> bad = new ArrayList<>(StubList.damagedIn(folder.disk));
        if (folder.disk.list().contains(DigestAt.NAME) && DigestAt.read(folder) == null) {
            bad.add(DigestAt.NAME);
        }
        for (int i = 0; i < segments.count(); i++) {
            String name = Segments.name(segments.start(i));
            DiskFile file = segments.openIfThere(segments.start(i));
            if (file == null) {
                continue;
            }
            boolean justMade = i == segments.count() - 1 && file.size() <= FileHeader.LENGTH;
            long[] header = FileHeader.read(file, name);
            if (!justMade && (header == null || header[0] != segments.start(i))) {
                bad.add(name);
            }
            folder.close(file);
        }
        return bad;
    }

    @Override
    public void close() {
        folder.closeAll();
    }
}
