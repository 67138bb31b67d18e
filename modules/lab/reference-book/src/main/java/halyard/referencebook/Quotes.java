package halyard.referencebook;

import halyard.orders.Side;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a quote takes the place of its account's last one (Q1, Q2). It is always two steps: the bid's, and the offer's. */
final class Quotes {
    private static final List<Side> BID_THEN_OFFER = List.of(Side.BUY, Side.SELL);

    private final Market market;

    Quotes(Market market) {
        this.market = market;
    }

    void enter(Input.Quote quote) {
        Decision refusal = Decision.firstOf(refusal(quote, Side.BUY), refusal(quote, Side.SELL));
        if (refusal != null) {
            BID_THEN_OFFER.forEach(side -> market.take(Cause.QUOTE, Ruling.unchanged(refusal, standing(quote, side))));
            return;
        }
        List<Ruling.Cut> withdrawn = withdrawSidesThatLosePriority(quote);
        market.consequences.takeAndNote(Cause.QUOTE, rule(quote, Side.BUY).afterCuts(withdrawn));
        market.consequences.takeAndNote(Cause.QUOTE, rule(quote, Side.SELL));
        market.consequences.run();
    }

    boolean hasAny(int account) {
        return BID_THEN_OFFER.stream().anyMatch(side -> market.orders.quoteOf(account, side) != null);
    }

    void pull(int account) {
        for (Side side : BID_THEN_OFFER) {
            RestingOrder order = market.orders.quoteOf(account, side);
            if (order != null) {
                market.cancel(order, Cause.PROTECTION);
            }
        }
    }

    /** Removing a side is always allowed. */
    private @Nullable Decision refusal(Input.Quote quote, Side side) {
        if (quote.size(side) == 0 || quote.isReserved()) {
            return null;
        }
        RestingOrder order = incoming(quote, side);
        RestingOrder old = standing(quote, side);
        RestingOrder ownOpposite = standing(quote, side.opposite());
        RestingOrder firstMet = market.orders.book.queue(side.opposite()).stream()
                .filter(other -> !other.equals(ownOpposite))
                .findFirst()
                .orElse(null);
        return Decision.firstOf(
                market.refusals.ofQuote(order, old == null ? 0 : old.open(), wasOnItsWayAtATrip(quote)),
                market.rules().refusalOnMeeting(order, firstMet));
    }

    private boolean wasOnItsWayAtATrip(Input.Quote quote) {
        ShardState.Trip trip = market.shard.latestTrips.get(quote.owner().account());
        return trip != null
                && trip.instrument() != market.instrument
                && quote.unheardFrom() != 0
                && quote.unheardFrom() <= trip.position();
    }

    /** They leave before the bid enters, so that a quote never meets the one that it replaces. */
    private List<Ruling.Cut> withdrawSidesThatLosePriority(Input.Quote quote) {
        var withdrawn = new ArrayList<Ruling.Cut>();
        for (Side side : BID_THEN_OFFER) {
            RestingOrder old = standing(quote, side);
            if (old != null && !keeps(quote, old)) {
                market.orders.put(old.withOpen(0));
                withdrawn.add(new Ruling.Cut(old.withOpen(0), old.open(), Cause.QUOTE, 0));
            }
        }
        return withdrawn;
    }

    private boolean keeps(Input.Quote quote, RestingOrder old) {
        return quote.size(old.side()) > 0
                && !quote.isReserved()
                && !market.sweeps.covers(old)
                && old.keepsPriority(quote.price(old.side()), quote.size(old.side()));
    }

    private Ruling rule(Input.Quote quote, Side side) {
        if (quote.size(side) == 0) {
            return Ruling.unchanged(Decision.CANCELLED, null);
        }
        RestingOrder kept = standing(quote, side);
        if (kept != null) {
            return MatchingRules.shrink(kept, quote.size(side))
                    .afterCuts(MatchingRules.cutsOfKeptSide(
                            kept, quote.size(side), quote.owner().session()));
        }
        RestingOrder order = incoming(quote, side);
        return quote.isReserved()
                ? Ruling.unchanged(Decision.CANCELLED_ON_ARRIVAL, order.withOpen(0))
                : market.rules().enter(order, true, null);
    }

    private RestingOrder incoming(Input.Quote quote, Side side) {
        long id = market.nextSequence();
        long priority = market.orders.book.priorityAt(id);
        return new RestingOrder(id, priority, quote.owner(), side, false, quote.price(side), quote.size(side), 0)
                .under(Instructions.QUOTE);
    }

    private @Nullable RestingOrder standing(Input.Quote quote, Side side) {
        return market.orders.quoteOf(quote.owner().account(), side);
    }
}
