package halyard.referencebook;

import halyard.orders.BookChange;
import halyard.orders.Fill;
import halyard.orders.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the rules make of one order's step.
 *
 * @param change what the feed sees of that order
 * @param order that order afterwards, or null if there is none
 * @param interrupts whether its next trade would have been outside a corridor, so that a call begins
 */
public record Ruling(
        Decision decision,
        BookChange change,
        @Nullable RestingOrder order,
        List<Trade> trades,
        List<Cut> cuts,
        boolean interrupts) {
    /**
     * One fill.
     *
     * @param maker the resting order just after it, with a new priority if it began a new peak
     * @param takerLeft what the incoming order had left to fill just after it
     */
    public record Trade(RestingOrder maker, long price, long quantity, long takerLeft) {
        public Fill toFill() {
            var fill = new Fill();
            fill.price = price;
            fill.quantity = quantity;
            fill.makerOrderId = maker.id();
            fill.makerAccount = maker.owner().account();
            fill.makerSession = maker.owner().session();
            fill.makerId.set(maker.owner().name());
            fill.makerOpenQuantity = maker.open();
            fill.makerFilledQuantity = maker.filled();
            return fill;
        }
    }

    /**
     * What another order of the same account loses in this step, without a trade.
     *
     * @param order that order just after it
     * @param tradesBefore how many of the step's trades come first
     */
    public record Cut(RestingOrder order, long quantity, Cause cause, int tradesBefore) {}

    /** See {@link Decision#outcome}. */
    public Outcome outcome() {
        return decision.outcome();
    }

    /** Its trades, and what self-trade prevention cut in place of others. */
    public long meetings() {
        return trades.size()
                + cuts.stream().filter(cut -> cut.cause == Cause.SELF_TRADE).count();
    }

    static Ruling unchanged(Decision decision, @Nullable RestingOrder order) {
        return new Ruling(decision, BookChange.NONE, order, List.of(), List.of(), false);
    }

    static Ruling withoutTrades(Decision decision, @Nullable RestingOrder before, RestingOrder after) {
        return new Ruling(decision, changeBetween(before, after), after, List.of(), List.of(), false);
    }

    static Ruling ending(Decision decision, RestingOrder order) {
        return withoutTrades(decision, order, order.withOpen(0));
    }

    static BookChange changeBetween(@Nullable RestingOrder before, RestingOrder after) {
        if (before == null || !before.isPublic()) {
            return after.isPublic() ? BookChange.ADDED : BookChange.NONE;
        }
        if (!after.isPublic()) {
            return BookChange.REMOVED;
        }
        return after.priority() == before.priority() ? BookChange.RESIZED : BookChange.MOVED;
    }

    public Ruling afterCuts(List<Cut> earlier) {
        return new Ruling(
                decision,
                change,
                order,
                trades,
                Stream.concat(earlier.stream(), cuts.stream()).toList(),
                interrupts);
    }
}
