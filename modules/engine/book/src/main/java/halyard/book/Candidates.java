package halyard.book;

import halyard.orders.SessionKey;
import java.util.BitSet;

/** Counts down the orders that may be a view's owners', so that its tour can end once it has met them all. */
final class Candidates {
    private final OwnerCounts counts;
    private final BitSet firms = new BitSet();
    private final BitSet slots = new BitSet();
    /** An order counts twice if both its firm and its session's slot are among them. */
    private long left;

    Candidates(OwnerCounts counts) {
        this.counts = counts;
    }

    void addAccounts(int first, int last) {
        counts.forEachFirmOf(first, last, this::addFirm);
    }

    void addFirm(int firm) {
        left += firms.get(firm) ? 0 : counts.byFirm().of(firm);
        firms.set(firm);
    }

    void addSession(int session) {
        int slot = OwnerCounts.slotOf(session);
        left += slots.get(slot) ? 0 : counts.inSlot(slot);
        slots.set(slot);
    }

    /** Hears once of each order that was resting when the owners were added. */
    void meet(int session) {
        left -= (firms.get(SessionKey.firm(session)) ? 1 : 0) + (slots.get(OwnerCounts.slotOf(session)) ? 1 : 0);
    }

    boolean anyLeft() {
        return left > 0;
    }
}
