package halyard.check;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.FeatureLevel;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.referencebook.Cause;
import halyard.referencebook.Decision;
import halyard.referencebook.MatchingRules;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rules on one side of a quote at a time, since each has a sequence number and an ack of its own. */
final class QuoteRules {
    private final Predicate<RestingOrder> wasSwept;
    private final boolean hasWholeQuotes;

    /** A record shows neither every sweep nor the feature level, so the caller says what to assume. */
    QuoteRules(Predicate<RestingOrder> wasSwept, int featureLevel) {
        this.wasSwept = wasSwept;
        hasWholeQuotes = featureLevel >= FeatureLevel.WHOLE_QUOTES;
    }

    /** {@code side} is that side as a new order. It leaves the book as it was. */
    Ruling decide(
            KnownBook book, MatchingRules rules, Terms quote, Action side, SeenAck ack, @Nullable Outcome refusal) {
        long sequence = ack.stamp.sequence;
        RestingOrder standing = book.quoteOf(side.account, side.side);
        Outcome ofBothSides = side.reservation && !hasWholeQuotes
                ? Outcome.CANCELLED_ON_ARRIVAL
                : ack.orderId == sequence ? null : refusal;
        if (ofBothSides != null) {
            return new Ruling(
                    Decision.valueOf(ofBothSides.name()), BookChange.NONE, standing, List.of(), List.of(), false);
        }
        var leaving = new ArrayList<RestingOrder>();
        if (side.side == Side.BUY) {
            Terms.Further further = Objects.requireNonNull(quote.further());
            long bidSize = side.reservation ? 0 : quote.quantity();
            long offerSize = side.reservation ? 0 : further.offerQuantity();
            addIfItLosesItsPlace(standing, quote.price(), bidSize, leaving);
            addIfItLosesItsPlace(book.quoteOf(side.account, Side.SELL), further.offerPrice(), offerSize, leaving);
        }
        leaving.forEach(old -> book.orders.put(old.withOpen(0)));
        Ruling ruling = enter(rules, side, sequence, leaving.contains(standing) ? null : standing, refusal);
        leaving.forEach(book.orders::put);
        return ruling.afterCuts(leaving.stream()
                .map(old -> new Ruling.Cut(old.withOpen(0), old.open(), Cause.QUOTE, 0))
                .toList());
    }

    private void addIfItLosesItsPlace(@Nullable RestingOrder old, long price, long size, List<RestingOrder> leaving) {
        if (old != null && (size == 0 || size > old.open() || price != old.price() || wasSwept.test(old))) {
            leaving.add(old);
        }
    }

    private Ruling enter(
            MatchingRules rules, Action side, long sequence, @Nullable RestingOrder kept, @Nullable Outcome refusal) {
        if (side.quantity == 0) {
            return new Ruling(Decision.CANCELLED, BookChange.NONE, null, List.of(), List.of(), false);
        }
        if (kept == null) {
            return rules.decide(side, sequence, null, refusal);
        }
        List<Ruling.Cut> cuts =
                hasWholeQuotes ? MatchingRules.cutsOfKeptSide(kept, side.quantity, side.session) : List.of();
        side.kind = ActionKind.REPLACE;
        side.quantity += kept.filled();
        return rules.decide(side, sequence, kept, refusal).afterCuts(cuts);
    }
}
