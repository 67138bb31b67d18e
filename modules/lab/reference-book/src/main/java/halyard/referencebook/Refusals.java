package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** What is refused whatever the book holds (G5, A2, D1, S2, I1, Q5, R3). Each method gives the first refusal, or null. */
final class Refusals {
    private final Market market;

    Refusals(Market market) {
        this.market = market;
    }

    @Nullable
    Decision of(Action action, OrderTerms terms, Instructions instructions, @Nullable RestingOrder named) {
        Decision byControls = byControls(action);
        if (byControls != null || action.kind.isUrgent()) {
            return byControls;
        }
        if (action.kind == ActionKind.NEW) {
            return ofNew(action, terms, instructions);
        }
        return named == null ? null : ofReplace(action, instructions, named);
    }

    /** For one side of a quote, in place of one that has {@code openBefore}. */
    @Nullable
    Decision ofQuote(RestingOrder side, long openBefore, boolean wasOnItsWayAtATrip) {
        var asNew = new Action();
        asNew.instrument = market.instrument;
        asNew.account = side.owner().account();
        asNew.session = side.owner().session();
        asNew.price = side.price();
        asNew.quantity = side.open();
        Decision byControls = byControls(asNew);
        if (byControls != null) {
            return byControls;
        }
        if (wasOnItsWayAtATrip || market.protection.isFrozen(asNew.account, market.nowMicros())) {
            return Decision.REFUSED_FROZEN;
        }
        return byRisk(asNew, side.side(), side.open() - openBefore);
    }

    private @Nullable Decision byControls(Action action) {
        return !action.kind.isUrgent() && market.shard.isBlocked(action.account, action.session)
                ? Decision.REFUSED_BLOCKED
                : Decision.of(market.shard.settings.refusal(action));
    }

    private @Nullable Decision ofNew(Action action, OrderTerms terms, Instructions instructions) {
        if (!MatchingRules.suitsPhase(action, instructions, market.isInCall()) || !terms.suit(market.calls.kind())) {
            return Decision.REFUSED_PHASE;
        }
        if (instructions.expiresMicros() <= market.nowMicros()) {
            return Decision.REFUSED_EXPIRED;
        }
        if (instructions.hasStop() && lastPriceReaches(action.side, instructions.stopPrice())) {
            return Decision.REFUSED_STOP_PRICE;
        }
        return byRisk(action, action.side, action.quantity);
    }

    private @Nullable Decision ofReplace(Action action, Instructions asked, RestingOrder order) {
        if (!OrderTerms.peakAllows(order.instructions().peak(), action.quantity)) {
            return Decision.REFUSED_TOO_LARGE;
        }
        long stopPrice = order.instructions().replacedBy(asked).stopPrice();
        if (order.isParked() ? lastPriceReaches(order.side(), stopPrice) : asked.hasStop()) {
            return Decision.REFUSED_STOP_PRICE;
        }
        return byRisk(action, order.side(), action.quantity - order.filled() - order.open());
    }

    private boolean lastPriceReaches(Side side, long stopPrice) {
        long last = market.prices.last;
        return last != ReferencePrices.NONE && ParkedStops.isReached(side, stopPrice, last);
    }

    private @Nullable Decision byRisk(Action action, Side side, long added) {
        long limit =
                market.shard.riskLimits.limit(SessionKey.firm(action.session), action.account, market.instrument, side);
        if (added <= 0 || limit == Input.UNLIMITED) {
            return null;
        }
        BigInteger use = market.use(action.account, side).add(BigInteger.valueOf(added));
        return use.compareTo(BigInteger.valueOf(limit)) > 0 ? Decision.REFUSED_RISK : null;
    }
}
