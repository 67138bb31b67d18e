package halyard.history;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/**
 * Sums up what some files of the index say of a part of the log. Replicas cut their files at different offsets, so it
 * covers only whole stretches, and counts once what several files have. It throws {@link DamageException}.
 */
final class IndexDigest {
    private static final int PAGES_A_READ = 32;

    /** What it has come upon in the partial stretches at both ends: each entry's digest, or each first block's offset. */
    final Set<Long> edges = new HashSet<>();

    private final Folder folder;
    private final List<RunCursor> kept;
    private final int stretchBits;
    private final long firstStretch;
    private final long endStretch;
    private int cursorsInUse;

    /** It adds to {@code kept} the cursors that it lacks, whose memory is outside the heap. */
    IndexDigest(Folder folder, List<RunCursor> kept, long start, long end) {
        this.kept = kept;
        this.folder = folder;
        stretchBits = folder.settings.stretchBits();
        firstStretch = (start + (1L << stretchBits) - 1) >>> stretchBits;
        endStretch = Math.max(firstStretch, end >>> stretchBits);
    }

    /** Of what a slice has: each hash in a range, with its stretches. */
    long ofEntries(List<Run> files, HashRange range) {
        var cursors = new PriorityQueue<RunCursor>(Comparator.comparingLong(cursor -> cursor.hash));
        for (Run run : files) {
            if (run.kind != Run.Kind.TABLE && run.hashes.overlaps(range)) {
                RunCursor cursor = nextCursor();
                cursor.seek(
                        run, Math.max(range.first(), run.hashes.first()), Math.min(range.last(), run.hashes.last()));
                if (cursor.next()) {
                    cursors.add(cursor);
                }
            }
        }
        var stretchesOfHash = new LongArrayList();
        long hash = -1;
        long sum = 0;
        for (RunCursor cursor; (cursor = cursors.poll()) != null; ) {
            if (cursor.hash != hash) {
                hash = cursor.hash;
                stretchesOfHash.clear();
            }
            long stretch = Place.blockOffset(cursor.place) >>> stretchBits;
            if (covers(stretch) && !stretchesOfHash.containsLong(stretch)) {
                stretchesOfHash.addLong(stretch);
                sum += ofEntry(hash, stretch);
            } else if (isEdge(stretch)) {
                edges.add(ofEntry(hash, stretch));
            }
            if (cursor.next()) {
                cursors.add(cursor);
            }
        }
        return sum;
    }

    static long ofEntry(long hash, long stretch) {
        return mix(mix(hash) + stretch);
    }

    /** Of what a table has: each stretch's first block with an entry. */
    long ofFirstBlocks(List<Run> files) {
        long digest = 0;
        for (char start : startsIn(files)) {
            digest = mix(digest + start + 1);
        }
        return digest;
    }

    /** The offsets of those blocks, with -1 for a stretch that has none. */
    long[] firstBlocks(List<Run> files) {
        char[] starts = startsIn(files);
        long[] offsets = new long[starts.length];
        Arrays.setAll(
                offsets, i -> starts[i] == ThinFormat.NO_BLOCK ? -1 : ((firstStretch + i) << stretchBits) + starts[i]);
        return offsets;
    }

    private char[] startsIn(List<Run> files) {
        char[] starts = new char[Math.toIntExact(endStretch - firstStretch)];
        Arrays.fill(starts, ThinFormat.NO_BLOCK);
        RunCursor cursor = nextCursor();
        for (Run run : files) {
            if (run.kind == Run.Kind.SLICE
                    || run.end >>> stretchBits < firstStretch - 1
                    || run.start >>> stretchBits > endStretch) {
                continue;
            }
            if (run.thin != null) {
                for (long stretch = 0; stretch < run.thin.stretches; stretch++) {
                    noteBlock(starts, cursor.firstBlockOf(run, stretch));
                }
            } else {
                cursor.seek(run, 0, IdHasher.MAX_HASH);
                while (cursor.next()) {
                    noteBlock(starts, Place.blockOffset(cursor.place));
                }
            }
        }
        return starts;
    }

    /** Goes on from a digest. */
    static long ofWords(long digest, DirectBuffer buffer, int from, int to) {
        long after = digest;
        for (int at = from; at < to; at += Long.BYTES) {
            after = mix(after + buffer.getLong(at) + 1);
        }
        return after;
    }

    private void noteBlock(char[] starts, long offset) {
        long stretch = offset >>> stretchBits;
        if (covers(stretch)) {
            int at = (int) (stretch - firstStretch);
            starts[at] = (char) Math.min(starts[at], offset - (stretch << stretchBits));
        } else if (isEdge(stretch)) {
            edges.add(offset);
        }
    }

    private boolean isEdge(long stretch) {
        return stretch == firstStretch - 1 || stretch == endStretch;
    }

    private boolean covers(long stretch) {
        return stretch >= firstStretch && stretch < endStretch;
    }

    private RunCursor nextCursor() {
        if (cursorsInUse == kept.size()) {
            kept.add(new RunCursor(folder.allocate(PAGES_A_READ * folder.settings.pageBytes())));
        }
        return kept.get(cursorsInUse++);
    }

    private static long mix(long value) {
        long product = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
        return product ^ product >>> 29;
    }
}
