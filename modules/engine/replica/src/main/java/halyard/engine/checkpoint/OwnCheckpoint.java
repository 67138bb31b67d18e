package halyard.engine.checkpoint;

import halyard.book.memory.BookMemory;
import halyard.engine.matcher.MatchedState;
import halyard.events.EventBlock;
import halyard.history.StoredHistory;
import halyard.journal.AnchorSearch;
import halyard.journal.JournalSettings;
import halyard.journal.ReplicaIdentity;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A start believes the checkpoint in its folder only if the folder's own journal or history leads to it. Peers take a
 * replica's word for where its journal begins, so a misplaced file would otherwise become the shard's state.
 */
public final class OwnCheckpoint {
    private OwnCheckpoint() {}

    /** The state to start from. Blocks. */
    public static MatchedState load(
            Disk disk, ReplicaIdentity identity, JournalSettings settings, BookMemory memory, Loop loop) {
        long hashSeed = loop.random().nextLong();
        MatchedState state = CheckpointFile.readLatest(disk, hashSeed, memory, loop);
        String objection = objectionTo(state, disk, identity, settings);
        if (objection != null) {
            loop.log("ignores its checkpoint, and sets it aside: " + objection);
            disk.setAside(CheckpointFile.NAME);
            state = MatchedState.empty(hashSeed, memory);
        }
        state.shardMark = identity.shardMark();
        return state;
    }

    private static @Nullable String objectionTo(
            MatchedState state, Disk disk, ReplicaIdentity identity, JournalSettings settings) {
        if (state.shardMark != 0 && state.shardMark != identity.shardMark()) {
            return "it belongs to another venue or shard";
        }
        boolean isReached = state.journalOffset == 0
                || AnchorSearch.finds(state.anchor(), disk.folder("journal"), settings)
                || isInHistory(state, disk.folder("history"));
        return isReached ? null : "neither its journal nor its history leads to it";
    }

    /** The journal lacks a checkpoint's place if that came from a peer, or was final on the two other disks first. */
    private static boolean isInHistory(MatchedState state, Disk folder) {
        long end = state.historyOffset;
        try (var history = new StoredHistory(folder)) {
            if (history.isStillToFetch(end - 1)) {
                return !history.isStillToFetch(end);
            }
            long offset = Arrays.stream(history.fileStarts())
                    .filter(start -> start < end)
                    .max()
                    .orElse(end);
            for (int block; offset < end && (block = history.find(offset)) >= 0; ) {
                offset += EventBlock.length(history.buffer(), block);
                if (offset == end) {
                    return EventBlock.lastCompletePosition(history.buffer(), block) == state.position
                            && EventBlock.epoch(history.buffer(), block) == state.journalEpoch;
                }
            }
            return false;
        }
    }
}
