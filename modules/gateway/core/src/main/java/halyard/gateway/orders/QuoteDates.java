package halyard.gateway.orders;

import halyard.orders.Action;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;

/**
 * Puts each quote for one shard on the right side of its account's trips. A quote says how much of the shard this core had heard, so a
 * later trip refuses it. One that comes after the news of another shard's trip is fresh, and waits until this shard has obeyed that.
 */
public final class QuoteDates {
    public IntPredicate isOwedATrip = account -> false;

    private final LongSupplier heardPosition;

    /** By account, the turn of the first quote that has waited since its latest trip. */
    private final Long2LongHashMap freshFromTurn = new Long2LongHashMap(Long.MAX_VALUE);

    QuoteDates(LongSupplier heardPosition) {
        this.heardPosition = heardPosition;
    }

    /** The quotes that wait were sent before this one. */
    public void onTrip(int account) {
        freshFromTurn.remove(account);
    }

    void date(Attempt attempt) {
        Action action = attempt.action;
        if (entersAQuote(action)) {
            action.setUnheardFrom(heardPosition.getAsLong() + 1);
            if (isOwedATrip.test(action.account) && !freshFromTurn.containsKey(action.account)) {
                freshFromTurn.put(action.account, attempt.turn);
            }
        }
    }

    boolean holdsUp(Attempt attempt) {
        Action action = attempt.action;
        if (!entersAQuote(action) || attempt.turn < freshFromTurn.get(action.account)) {
            return false;
        }
        action.setUnheardFrom(heardPosition.getAsLong() + 1);
        return isOwedATrip.test(action.account);
    }

    void onNoneWaiting() {
        if (!freshFromTurn.isEmpty()) {
            freshFromTurn.clear();
        }
    }

    private static boolean entersAQuote(Action action) {
        return action.isQuote() && action.entersAnOrder();
    }
}
