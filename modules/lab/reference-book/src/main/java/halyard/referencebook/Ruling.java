package halyard.referencebook;

import halyard.orders.BookChange;
import halyard.orders.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the rules make of one action.
 *
 * @param order the action's order afterwards, or null if there is none
 */
public record Ruling(
        Outcome outcome, BookChange change, @Nullable RestingOrder order, List<Trade> trades) {
    /**
     * One fill.
     *
     * @param maker the resting order just after it
     * @param takerLeft what the incoming order had left to fill just after it
     */
    public record Trade(RestingOrder maker, long quantity, long takerLeft) {}

    static Ruling withoutTrades(Outcome outcome, BookChange change, @Nullable RestingOrder order) {
        return new Ruling(outcome, change, order, List.of());
    }
}
