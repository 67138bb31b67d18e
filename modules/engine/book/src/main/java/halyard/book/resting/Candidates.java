package halyard.book.resting;

import halyard.book.records.OwnerCounts;
import halyard.book.records.SessionLists;
import halyard.orders.SessionKey;
import java.util.BitSet;
import org.agrona.collections.IntHashSet;

/** Counts down the orders that may be a view's owners', so that its tour can end once it has met them all. */
final class Candidates {
    private final OwnerCounts counts;
    private final SessionLists lists;
    private final BitSet firms = new BitSet();
    private final IntHashSet sessions = new IntHashSet();
    /** An order counts twice if both its firm and its session's slot are among them. */
    private long left;

    Candidates(RestingOrders resting) {
        counts = resting.owners();
        lists = resting.sessions();
    }

    void addAccounts(int first, int last) {
        counts.forEachFirmOf(first, last, this::addFirm);
    }

    void addFirm(int firm) {
        left += firms.get(firm) ? 0 : counts.byFirm().of(firm);
        firms.set(firm);
    }

    void addSession(int session) {
        left += sessions.add(session) ? lists.count(session) : 0;
    }

    /** Hears once of each order that was resting when the owners were added. */
    void meet(int session) {
        left -= (firms.get(SessionKey.firm(session)) ? 1 : 0) + (sessions.contains(session) ? 1 : 0);
    }

    boolean anyLeft() {
        return left > 0;
    }
}
