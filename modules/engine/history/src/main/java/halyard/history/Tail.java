package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The end of the log, in memory. It holds at least all that is not yet on disk or not yet in a run. */
final class Tail implements BlockSource {
    /** Whole blocks. Those below {@link #length} never change, so the log's writer may read them meanwhile. */
    static final class Chunk {
        final IoBuffer memory;
        long start;
        int length;
        /** The position of the first block here that doesn't continue a group. */
        long firstPosition;

        Chunk(IoBuffer memory) {
            this.memory = memory;
        }

        long end() {
            return start + length;
        }
    }

    private final Storage storage;
    private final List<Chunk> chunks = new ArrayList<>();
    private final ArrayDeque<Chunk> free = new ArrayDeque<>();
    private final int chunkBytes;
    private final int maxChunks;
    private final int spareChunks;
    private final Spare<List<Chunk>> spare;
    private final EventBlock checker = new EventBlock();
    private DirectBuffer loaded = new UnsafeBuffer();
    private long start;
    private long end;
    /** A block starts there, so a reader who keeps up needs no checksum to prove its offset. */
    private long endOfLastCopy = -1;

    Tail(Storage storage, long end) {
        this.storage = storage;
        this.start = end;
        this.end = end;
        chunkBytes = storage.settings.chunkBytes();
        maxChunks = 3 * storage.settings.batchBytes() / chunkBytes + 2;
        // A sweep's events come within one turn, in which no helper's work can be taken up.
        spareChunks = Math.max(1, storage.settings.batchBytes() / 8 / chunkBytes);
        spare = new Spare<>(
                storage,
                "chunks",
                () -> Stream.generate(this::newChunk).limit(spareChunks).toList());
    }

    long start() {
        return start;
    }

    long end() {
        return end;
    }

    /** Lets go of all that it has. */
    void skipTo(long offset) {
        free.addAll(chunks);
        chunks.clear();
        start = offset;
        end = offset;
    }

    void append(DirectBuffer buffer, int offset, int length) {
        Chunk chunk = chunks.isEmpty() ? addChunk() : chunks.get(chunks.size() - 1);
        if (chunk.length + length > chunk.memory.capacity()) {
            chunk = addChunk();
        }
        if (!EventBlock.continuesGroup(buffer, offset)) {
            chunk.firstPosition = Math.min(chunk.firstPosition, EventBlock.position(buffer, offset));
        }
        chunk.memory.view.putBytes(chunk.length, buffer, offset, length);
        chunk.length += length;
        end += length;
    }

    /** Lets go of the chunks that end by this offset. */
    void dropBefore(long offset) {
        while (chunks.size() > 1 && chunks.get(0).end() <= offset) {
            Chunk chunk = chunks.remove(0);
            start = chunk.end();
            if (chunks.size() + free.size() < maxChunks) {
                free.push(chunk);
            }
        }
    }

    @Override
    public int load(long offset) {
        Chunk chunk = chunkAt(offset);
        loaded = chunk.memory.view;
        return (int) (offset - chunk.start);
    }

    @Override
    public DirectBuffer buffer() {
        return loaded;
    }

    /** Copies as many whole blocks as fit, and returns their length. It is -1 if no block in memory starts there. */
    int copy(long offset, MutableDirectBuffer into, int at, int maxLength) {
        if (offset < start || offset > end || (offset < end && offset != endOfLastCopy && !startsBlock(offset))) {
            return -1;
        }
        int copied = 0;
        while (offset + copied < end) {
            Chunk chunk = chunkAt(offset + copied);
            int from = (int) (offset + copied - chunk.start);
            int length = lengthThatFits(chunk, from, maxLength - copied);
            into.putBytes(at + copied, chunk.memory.view, from, length);
            copied += length;
            if (from + length < chunk.length) {
                break;
            }
        }
        endOfLastCopy = offset + copied;
        return copied;
    }

    /** The offset of the last block that starts a group at or before this position, or -1 if it is not in memory. */
    long find(long position) {
        for (int i = chunks.size() - 1; i >= 0; i--) {
            Chunk chunk = chunks.get(i);
            if (chunk.firstPosition <= position && chunk.firstPosition != Long.MAX_VALUE) {
                DirectBuffer blocks = chunk.memory.view;
                int found = 0;
                for (int at = 0;
                        at < chunk.length && EventBlock.position(blocks, at) <= position;
                        at += EventBlock.length(blocks, at)) {
                    found = EventBlock.continuesGroup(blocks, at) ? found : at;
                }
                return chunk.start + found;
            }
        }
        return -1;
    }

    /** The offset of a block that is stamped before the time, while the next is not. It is -1 if there is none in memory. */
    long findBefore(long timeMicros) {
        for (int i = chunks.size() - 1; i >= 0; i--) {
            Chunk chunk = chunks.get(i);
            DirectBuffer blocks = chunk.memory.view;
            int found = -1;
            for (int at = 0;
                    at < chunk.length && EventBlock.timeMicros(blocks, at) < timeMicros;
                    at += EventBlock.length(blocks, at)) {
                found = at;
            }
            if (found >= 0) {
                return chunk.start + found;
            }
        }
        return -1;
    }

    Chunk chunkAt(long offset) {
        // All but the last are nearly full, so counting back from that one falls short by few.
        int index = chunks.size() - 1;
        Chunk chunk = chunks.get(index);
        while (index > 0 && chunk.start > offset) {
            index = (int) Math.max(0, index - 1 - (chunk.start - offset - 1) / chunkBytes);
            chunk = chunks.get(index);
        }
        return chunk;
    }

    private boolean startsBlock(long offset) {
        Chunk chunk = chunkAt(offset);
        return checker.isIntact(chunk.memory.view, (int) (offset - chunk.start), chunk.length);
    }

    private static int lengthThatFits(Chunk chunk, int from, int room) {
        if (chunk.length - from <= room) {
            return chunk.length - from;
        }
        int length = 0;
        while (length + EventBlock.length(chunk.memory.view, from + length) <= room) {
            length += EventBlock.length(chunk.memory.view, from + length);
        }
        return length;
    }

    private Chunk addChunk() {
        if (free.size() < spareChunks) {
            free.addAll(Objects.requireNonNullElse(spare.take(), List.of()));
        }
        Chunk chunk = free.isEmpty() ? newChunk() : free.pop();
        if (free.size() < spareChunks) {
            spare.prepare();
        }
        chunk.start = end;
        chunk.length = 0;
        chunk.firstPosition = Long.MAX_VALUE;
        chunks.add(chunk);
        return chunk;
    }

    private Chunk newChunk() {
        return new Chunk(storage.allocateForTail(chunkBytes));
    }
}
