package halyard.engine;

import halyard.events.EventBlock;
import halyard.history.History;
import halyard.orders.Era;

/**
 * A history can be ahead of its own journal after a crash or damage. Matching then only repeats what is there, unless
 * an operator's override has since given those events up. So the first block of an era is compared before matching goes on.
 * {@link HistoryProof} does the same for a replica that jumps over that block.
 */
final class EraGuard {
    static final String STALE = "its history holds events that an operator's override gave up";

    private final History history;
    private final SequencerView sequencer;
    private boolean reading;
    private int clearedEpoch;

    EraGuard(History history, SequencerView sequencer) {
        this.history = history;
        this.sequencer = sequencer;
    }

    /** Whether a batch of this epoch may be matched now. */
    boolean allows(int epoch, MatchedState state) {
        if (epoch == state.journalEpoch
                || Era.of(epoch) == Era.of(state.journalEpoch)
                || history.end() <= state.historyOffset
                || epoch == clearedEpoch) {
            return true;
        }
        if (!reading && !sequencer.isDiverged()) {
            reading = true;
            history.read(state.historyOffset, EventBlock.MAX_LENGTH, (offset, blocks, length) -> {
                reading = false;
                if (length > 0 && EventBlock.epoch(blocks, 0) == epoch) {
                    clearedEpoch = epoch;
                } else if (length > 0) {
                    sequencer.diverge(STALE);
                }
            });
        }
        return false;
    }
}
