package halyard.engine.sequencer;

import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.FirmRequest;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.runtime.FairShare;
import java.util.ArrayDeque;
import org.agrona.collections.Int2IntCounterMap;

/** On the primary: bounds the sweeps that are under way, counting those in the journal that are not yet matched. */
final class SweepRoom {
    private static final int MOST = 1024;
    private static final int LEAST = 16;
    /** Each sweep may look at, and keep a number for, every instrument. */
    private static final int MOST_NUMBERS = 4 << 20;

    private static final int NO_FIRM = 0;

    private record Start(long batchOffset, int firm) {}

    private final MatcherView matcher;
    private final ArrayDeque<Start> unmatched = new ArrayDeque<>();
    private final Int2IntCounterMap unmatchedByFirm = new Int2IntCounterMap(0);

    SweepRoom(MatcherView matcher) {
        this.matcher = matcher;
    }

    void clear() {
        unmatched.clear();
        unmatchedByFirm.clear();
    }

    /** Hears each control that follows the matched ones. */
    void note(Control control, long batchOffset) {
        if (control instanceof Control.StartMassCancel start) {
            add(batchOffset, SessionKey.firm(start.session()));
        } else if (control instanceof Control.Disconnect) {
            add(batchOffset, NO_FIRM);
        } else if (control instanceof Setting.Block block) {
            add(batchOffset, block.firm());
        } else if (control instanceof MarketControl.BlockAccount block) {
            add(batchOffset, block.firm());
        } else if (control instanceof CommandStep step) {
            note(step.control(), batchOffset);
        } else if (control instanceof FirmRequest request) {
            note(request.control(), batchOffset);
        } else if (control instanceof MarketControl.Delist) {
            add(batchOffset, NO_FIRM);
        }
    }

    boolean admitsMassCancel(int firm) {
        int free = free(2);
        return FairShare.hasRoom(matcher.sweepsByFirm().getOrDefault(firm, 0) + unmatchedByFirm.get(firm), free);
    }

    boolean admitsDisconnect() {
        return free(1) > 0;
    }

    /** For an operator's entry, which may start a sweep. */
    boolean admits(Control entry) {
        if (entry instanceof CommandStep step) {
            return admits(step.control());
        }
        boolean sweeps = entry instanceof Setting.Block
                || entry instanceof MarketControl.BlockAccount
                || entry instanceof MarketControl.Delist;
        return !sweeps || free(0) > 0;
    }

    private void add(long batchOffset, int firm) {
        unmatched.add(new Start(batchOffset, firm));
        unmatchedByFirm.incrementAndGet(firm);
    }

    private int free(int reservedEighths) {
        while (!unmatched.isEmpty() && unmatched.getFirst().batchOffset < matcher.offset()) {
            unmatchedByFirm.decrementAndGet(unmatched.removeFirst().firm);
        }
        int underWay = matcher.sweepsByFirm().values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        int capacity = Math.max(LEAST, Math.min(MOST, MOST_NUMBERS / matcher.progress.instrumentLimit));
        return capacity / 8 * (8 - reservedEighths) - underWay - unmatched.size();
    }
}
