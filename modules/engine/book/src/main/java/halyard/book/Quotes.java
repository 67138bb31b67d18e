package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.book.resting.RestingOrders;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.FeatureLevel;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/** How a quote takes the place of its account's last one. It is always two steps: the bid's, and the offer's. */
final class Quotes {
    private static final Side[] SIDES = Side.values();

    private final RestingOrders resting;
    private final OrderTable orders;
    private final Parts parts;
    private final Consequences consequences;

    /** Each side as a new order. */
    private final Action[] asked = {new Action(), new Action()};

    /** The account's quotes that are still open. */
    private final int[] standing = new int[SIDES.length];

    SweptOrders swept = SweptOrders.NONE;

    Quotes(Parts parts, Consequences consequences) {
        this.parts = parts;
        this.consequences = consequences;
        resting = parts.resting();
        orders = resting.table();
        var terms = new OrderTerms();
        terms.quote = true;
        for (Side side : SIDES) {
            asked[side.ordinal()].side = side;
            asked[side.ordinal()].timeInForce = TimeInForce.DAY;
            asked[side.ordinal()].setTerms(terms);
        }
    }

    /** It leaves the offer in the result, and its consequences to the caller. */
    void enter(Market market, long book, Action quote, Result result) {
        split(quote);
        Outcome refusal = quote.reservation && !hasWholeQuotes()
                ? Outcome.CANCELLED_ON_ARRIVAL
                : Refusals.firstOf(refusal(market, book, asked[0]), refusal(market, book, asked[1]));
        if (quote.entersAnOrder() && !quote.reservation && consequences.fences.stop(quote)) {
            refusal = Refusals.firstOf(refusal, Outcome.REFUSED_FROZEN);
        }
        for (Action side : asked) {
            parts.steps().begin(quote.instrument, book, result);
            result.side = side.side;
            if (refusal == null && side.side == Side.BUY) {
                withdrawSidesThatLosePriority(book, result);
            }
            int old = standing[side.side.ordinal()];
            if (old != NONE) {
                parts.steps().describe(orders.at(old), result);
                result.openQuantity = Order.openQuantity(orders.at(old));
            }
            result.outcome = refusal != null ? refusal : set(market, book, side, old, result);
            parts.steps()
                    .listener
                    .onStep(side.side == Side.BUY ? StepKind.BID : StepKind.OFFER, CancelCause.NONE, quote, result);
            if (side.side == Side.BUY) {
                consequences.note(market, book, result);
            }
        }
    }

    private boolean hasWholeQuotes() {
        return parts.rules().featureLevel() >= FeatureLevel.WHOLE_QUOTES;
    }

    private void split(Action quote) {
        for (Action side : asked) {
            side.reservation = quote.reservation;
            side.session = quote.session;
            side.ties = quote.ties;
            side.account = quote.account;
            side.instrument = quote.instrument;
            side.clientId.set(quote.clientId);
            side.price = side.side == Side.BUY ? quote.price : quote.terms().offerPrice;
            side.quantity = side.side == Side.BUY ? quote.quantity : quote.terms().offerQuantity;
            standing[side.side.ordinal()] = resting.index().findQuote(quote.account, quote.instrument, side.side);
        }
    }

    /** Removing a side is always allowed. */
    private @Nullable Outcome refusal(Market market, long book, Action side) {
        if (side.quantity == 0 || side.reservation) {
            return null;
        }
        long makers = Book.opposite(Book.ladder(book, side.side));
        int first = market.isInCall() ? NONE : resting.firstThrough(makers, side.price);
        if (first != NONE && first == standing[side.side.opposite().ordinal()]) {
            first = resting.behind(orders.at(first));
        }
        boolean startsOutsideBand = first != NONE
                && resting.rankOf(first) <= Ladder.rankOf(makers, side.price)
                && parts.matcher().isBeforeBand(makers, resting.rankOf(first), side.instrument);
        long openBefore = Order.openQuantity(orders.at(standing[side.side.ordinal()]));
        return Refusals.firstOf(
                parts.refusals().ofQuote(side, openBefore), startsOutsideBand ? Outcome.REFUSED_PRICE_BAND : null);
    }

    /** They leave before the bid enters, so that a quote never meets the one that it replaces. */
    private void withdrawSidesThatLosePriority(long book, Result step) {
        for (Action side : asked) {
            int old = standing[side.side.ordinal()];
            long at = orders.at(old);
            if (old != NONE && !isKept(book, at, side)) {
                parts.match().cut(book, Book.ladder(book, side.side), old, Order.openQuantity(at), step);
                standing[side.side.ordinal()] = NONE;
            }
        }
    }

    private boolean isKept(long book, long at, Action side) {
        return side.quantity > 0
                && !side.reservation
                && parts.matcher().keepsPriority(book, at, side.price, side.quantity)
                && !(hasWholeQuotes() && swept.includes(at));
    }

    private Outcome set(Market market, long book, Action side, int kept, Result result) {
        if (side.quantity == 0) {
            return Outcome.CANCELLED;
        }
        if (kept != NONE) {
            return shrink(book, kept, side, result);
        }
        Matcher.describeNew(side, result);
        if (side.reservation) {
            return Outcome.CANCELLED_ON_ARRIVAL;
        }
        // The bid's own fills may have tripped the protection, which cancels an offer that enters.
        return !hasWholeQuotes() && parts.protections().isFrozen(side.instrument, side.account)
                ? Outcome.REFUSED_FROZEN
                : parts.matcher().comeIn(market, book, NONE, side, side.quantity, result);
    }

    /** The ack goes only to the quote's session, so another that owns the side is told by a cut. */
    private Outcome shrink(long book, int kept, Action side, Result result) {
        long at = orders.at(kept);
        long lost = Order.openQuantity(at) - side.quantity;
        parts.matcher().takeTieOf(side, book, kept);
        Outcome outcome = parts.matcher().shrink(book, kept, side, side.quantity, result);
        if (lost > 0 && Order.session(at) != side.session && hasWholeQuotes()) {
            parts.match().tellLoss(kept, lost, result);
        }
        return outcome;
    }
}
