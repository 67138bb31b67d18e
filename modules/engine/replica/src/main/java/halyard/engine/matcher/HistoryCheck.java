package halyard.engine.matcher;

import halyard.events.EventBlock;
import halyard.history.DigestAt;
import halyard.history.EventDigest;
import halyard.history.History;
import halyard.history.PageCallback;
import halyard.history.Unchecked;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;

/**
 * A history can be ahead of the matcher, after a restart or a copy. Each block that is then made or copied again must be
 * the stored one. That fails if bad memory made the stored one, or if the shard has since lost its action.
 *
 * <p>A start needs no archive, so nothing waits for the blocks that are there.
 */
public final class HistoryCheck {
    private static final int MAX_WAITING = 1 << 15;
    private static final int PAGE_BYTES = 256 << 10;
    private static final long RETRY_NS = 100_000_000;

    private record Expected(long offset, int checksum) {}

    private final History history;
    private final SequencerView sequencer;
    private final ArrayDeque<Expected> waiting = new ArrayDeque<>();
    private boolean reading;
    private long notBeforeNs;

    HistoryCheck(History history, SequencerView sequencer) {
        this.history = history;
        this.sequencer = sequencer;
    }

    /** Says what the history must have at an offset before its end. For a replay of the replica's own journal. */
    void expectAgain(long offset, long digestBefore, DirectBuffer buffer, int block) {
        if (history.isArchived(offset)) {
            long end = offset + EventBlock.length(buffer, block);
            long digest = EventDigest.after(digestBefore, EventBlock.checksum(buffer, block));
            history.archiveProof().add(new Unchecked(new DigestAt(offset, digestBefore), new DigestAt(end, digest)));
        } else {
            expect(offset, buffer, block);
        }
    }

    /** The same for a peer's block, of which there may be any number. */
    public void expect(long offset, DirectBuffer buffer, int block) {
        waiting.add(new Expected(offset, EventBlock.checksum(buffer, block)));
    }

    /** Whether all that must be waited for has been found. */
    public boolean isDone() {
        return waiting.isEmpty();
    }

    public boolean isBackedUp() {
        return waiting.size() >= MAX_WAITING;
    }

    /** Where the first block that is waited for is. */
    long firstDoubt() {
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().offset;
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {
        if (history.archiveProof().hasFailed() && !sequencer.isDiverged()) {
            diverge();
        }
        if (reading || waiting.isEmpty() || sequencer.isDiverged()) {
            return Long.MAX_VALUE;
        }
        if (nowNs < notBeforeNs) {
            return notBeforeNs;
        }
        reading = true;
        history.read(firstDoubt(), PAGE_BYTES, (offset, blocks, length) -> {
            reading = false;
            if (length == PageCallback.UNAVAILABLE) {
                notBeforeNs = nowNs + RETRY_NS;
            } else if (length == PageCallback.NO_BLOCK || !crossOff(offset, blocks, length)) {
                diverge();
            }
        });
        return Long.MAX_VALUE;
    }

    private boolean crossOff(long offset, DirectBuffer blocks, int length) {
        for (int block = 0;
                block < length && offset + block == firstDoubt();
                block += EventBlock.length(blocks, block)) {
            if (EventBlock.checksum(blocks, block) != waiting.element().checksum) {
                return false;
            }
            waiting.remove();
        }
        return true;
    }

    private void diverge() {
        sequencer.diverge("its history holds events that the shard doesn't have:"
                + " wrong ones, or ones that an operator's override gave up");
    }
}
