package halyard.history;

import halyard.events.EventBlock;
import halyard.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Writes one of the log's files into the archive. The copy gets its name only once it is synced and has been read back. */
final class ArchiveCopy {
    final long start;

    private final Folder folder;
    private final LogReader reader;
    private final long end;
    private final String draft;
    private final PackedFile format = new PackedFile();
    private final byte[] frame;
    private final CRC32 crc = new CRC32();
    private @Nullable ArchiveCheck check;
    private boolean begun;
    private long offset;
    private int filled;
    private long frames;
    private long position;

    ArchiveCopy(Folder folder, LogReader reader, long start, long end) {
        this.folder = folder;
        this.reader = reader;
        this.start = start;
        this.end = end;
        draft = Segments.name(start) + RunWriter.UNFINISHED;
        frame = new byte[folder.settings.frameBytes()];
        offset = start;
        position = PackedFile.endOfTable(end - start, frame.length);
    }

    /**
     * Does about so many bytes, and returns the stub when all is done. After a {@link DamageException} it can go on from that
     * block. After any other, it must begin anew.
     */
    @Nullable
    Stub step(int bytes) {
        if (check == null) {
            write(bytes);
            return null;
        }
        if (!check.step(bytes)) {
            return null;
        }
        folder.archive().rename(draft, check.stub.nameInArchive());
        folder.archive().syncFolder();
        return check.stub;
    }

    private void write(int bytes) {
        if (!begun) {
            folder.archive().delete(draft);
            // It may share the fast disk, whose last space must never be written.
            if (folder.archive().freeBytes() < 2 * (end - start)) {
                throw new UncheckedIOException("the archive is full", new IOException("too little free space"));
            }
            begun = true;
        }
        try (DiskFile file = folder.archive().open(draft)) {
            for (long limit = Math.min(end, offset + bytes); offset < limit; ) {
                addBlock(file, reader.load(offset));
            }
            if (offset >= end) {
                var stub = new Stub(start, end, (int) crc.getValue());
                PackedFile.writeHeader(file, stub, frame.length);
                check = new ArchiveCheck(folder, stub, draft);
            }
            file.sync();
        } finally {
            reader.close();
        }
    }

    private void addBlock(DiskFile file, int block) {
        for (int at = block, stop = block + EventBlock.length(reader.buffer(), block); at < stop; ) {
            int length = Math.min(stop - at, frame.length - filled);
            reader.buffer().getBytes(at, frame, filled, length);
            crc.update(frame, filled, length);
            at += length;
            filled += length;
            offset += length;
            if (filled == frame.length || offset == end) {
                position = format.writeFrame(file, position, frames++, offset - filled, frame, filled);
                filled = 0;
            }
        }
    }
}
