package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads from the log what a peer's file must have in the two partial stretches that its {@link IndexDigest} leaves out.
 * For one task on a thread that may wait for the archive. It throws {@link DamageException}.
 */
final class FileEdges {
    private static final int STRETCHES_A_LOOK = 64;

    private final Folder folder;
    private final LogReader log;
    private final List<RunCursor> cursors;
    private final List<Run> ownFiles;
    private final EntryScanner scanner;
    private final long stretchBytes;

    FileEdges(Folder folder, LogReader log, List<RunCursor> cursors, List<Run> ownFiles, IdHasher hasher) {
        this.folder = folder;
        this.log = log;
        this.cursors = cursors;
        this.ownFiles = ownFiles;
        scanner = new EntryScanner(hasher, null);
        stretchBytes = 1L << folder.settings.stretchBits();
    }

    /** In the form of {@link IndexDigest#edges}. */
    List<Long> of(IndexWish question) {
        List<Long> edges = new ArrayList<>();
        long wholeFrom = (question.offset() + stretchBytes - 1) & -stretchBytes;
        long wholeTo = question.limit() & -stretchBytes;
        try {
            add(question, question.offset(), Math.min(wholeFrom, question.limit()), edges);
            if (wholeTo >= wholeFrom) {
                add(question, firstBlocks(wholeTo, wholeTo + stretchBytes)[0], question.limit(), edges);
            }
        } finally {
            log.close();
        }
        return edges;
    }

    private void add(IndexWish question, long firstBlock, long end, List<Long> edges) {
        if (firstBlock < 0 || firstBlock >= end) {
            return;
        }
        HashRange hashes = HashRange.around(question.hash());
        for (long offset = groupStartBy(firstBlock); offset < end; ) {
            int block = log.load(offset);
            scanner.scan(log.buffer(), block, offset);
            for (int i = 0; offset >= firstBlock && i < scanner.count; i++) {
                if (question.kind() == IndexWish.Kind.TABLE_DIGEST) {
                    edges.add(offset);
                    return;
                }
                if (hashes.includes(scanner.hashes[i])) {
                    edges.add(IndexDigest.ofEntry(scanner.hashes[i], offset / stretchBytes));
                }
            }
            offset += EventBlock.length(log.buffer(), block);
        }
    }

    /** A block no later than this one, from which each event's instrument is known. */
    private long groupStartBy(long block) {
        if (log.startsGroup(block)) {
            return block;
        }
        for (long to = (block & -stretchBytes) + stretchBytes; to > 0; to -= STRETCHES_A_LOOK * stretchBytes) {
            long[] firsts = firstBlocks(Math.max(0, to - STRETCHES_A_LOOK * stretchBytes), to);
            for (int i = firsts.length - 1; i >= 0; i--) {
                if (firsts[i] >= 0 && firsts[i] < block && log.startsGroup(firsts[i])) {
                    return firsts[i];
                }
            }
        }
        return 0;
    }

    private long[] firstBlocks(long from, long to) {
        return new IndexDigest(folder, cursors, from, to).firstBlocks(ownFiles);
    }
}
