package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.FeatureLevel;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.referencebook.Band;
import halyard.referencebook.MatchingRules;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the rulings that explain an ack and its feed update. It first asks the rules alone. Failing that, it takes
 * the venue's word for what the record can't show, and for nothing else: whose an anonymous order is, what it has
 * filled, whether it is post-only, whether someone else has used or reserved an ID, and what an operator has set.
 */
final class Explanation {
    /** The different rulings that fit, one for each attempt that may have been the sequenced one. */
    final List<Ruling> rulings = new ArrayList<>(1);
    /** Whether they rest on something that the record can't show. */
    boolean assumes;

    private final KnownBook book;
    private final MarketAudit market;
    private final SweepAudit sweeps;
    private final Step step;
    private final AckedAction acked;
    private final SeenAck ack;
    private final @Nullable List<FeedEvent> feed;
    private final boolean everyIdIsKnown;
    private final Action action = new Action();
    private int featureLevel = FeatureLevel.CURRENT;

    Explanation(
            KnownBook book,
            MarketAudit market,
            SweepAudit sweeps,
            Step step,
            @Nullable List<FeedEvent> feed,
            boolean everyIdIsKnown) {
        this.book = book;
        this.market = market;
        this.sweeps = sweeps;
        this.step = step;
        this.feed = feed;
        this.everyIdIsKnown = everyIdIsKnown;
        acked = step.acked.get(0);
        ack = acked.ack();
        RestingOrder named = namedInRecord();
        if (named == null || !KnownBook.isAnonymous(named)) {
            collect(false);
        }
        if (rulings.isEmpty()) {
            assumes = true;
            collect(true);
        }
        if (rulings.isEmpty() && ack.isOfQuote()) {
            featureLevel = FeatureLevel.MARKETS;
            collect(true);
            featureLevel = FeatureLevel.CURRENT;
        }
        if (rulings.isEmpty() && market.assumeCallBegan()) {
            collect(true);
        }
        for (Ruling ruling : rulings) {
            for (Ruling.Trade trade : ruling.trades()) {
                assumes |= KnownBook.isAnonymous(trade.maker());
            }
        }
    }

    /** Says what the rules make of the first attempt, for when nothing fits. */
    String expectation() {
        Ruling ruling = rule(acked.candidates().get(0), true, Long.MAX_VALUE);
        RestingOrder order = ruling.order();
        return "for " + action + " the rules give [" + ruling.outcome()
                + (order == null
                        ? ""
                        : ", order " + order.id() + ", open " + order.open() + ", filled " + order.filled())
                + ", " + ruling.trades().size() + " fills] and " + ShownEvents.of(ruling, book.orders)
                + (feed == null ? "" : "; the feed has " + feed);
    }

    private void collect(boolean assuming) {
        for (Terms terms : acked.candidates()) {
            Ruling ruling = rule(terms, assuming, ack.fillCount);
            if (fits(ruling) && !rulings.contains(ruling)) {
                rulings.add(ruling);
            }
        }
    }

    private boolean fits(Ruling ruling) {
        RestingOrder order = ruling.order();
        return (ruling.outcome() == ack.outcome
                        || (ruling.outcome() == Outcome.CANCELLED && ack.cancelCause == CancelCause.END_OF_AUCTION))
                && ruling.trades().size() == ack.fillCount
                && ack.orderId == (order == null ? 0 : order.id())
                && ack.openQuantity == (order == null ? 0 : order.open())
                && ack.filledQuantity == (order == null ? 0 : order.filled())
                && (feed == null || feed.equals(ShownEvents.of(ruling, book.orders)));
    }

    private Ruling rule(Terms terms, boolean assuming, long maxTrades) {
        terms.restore(ack, action);
        boolean idsInDoubt = assuming && !everyIdIsKnown;
        boolean refInDoubt = idsInDoubt && step.refSequence == 0 && !ack.refId.equals(ack.clientId);
        if (ack.isByVenue()) {
            action.reservation = false;
        } else if (ack.kind == ActionKind.NEW) {
            action.reservation = acked.reserved() || (idsInDoubt && ack.outcome == Outcome.CANCELLED_ON_ARRIVAL);
        } else {
            boolean refIsUnseen = step.refSequence == 0 || step.refSequence > step.sequence;
            action.reservation = refInDoubt ? ack.outcome == Outcome.RESERVED : refIsUnseen;
        }
        RestingOrder named = namedInRecord();
        if (refInDoubt && ack.hasRef()) {
            RestingOrder claimed = book.find(ack.orderId);
            named = claimed != null && KnownBook.isAnonymous(claimed) ? claimed : null;
        }
        if (named != null && KnownBook.isAnonymous(named)) {
            named = asTheAckTells(named);
        }
        Side side = named == null ? action.side : named.side();
        MatchingRules rules = new MatchingRules(book.orders, assuming ? possibleObstacle(side) : null, maxTrades);
        rules = market.isInCall() ? rules.inCall(true) : rules;
        if (assuming) {
            rules = rules.within(mayBeStoppedByBand(named) ? reach(side, true) : Band.ANY)
                    .between(mayBeStoppedByCorridor() ? reach(side, false) : Band.ANY);
        }
        if (ack.outcome == Outcome.CANCELLED_UNFILLED) {
            rules = rules.withMeetingsLeft(market.meetingsLeft()); // An earlier feature level has no such bound.
        }
        Outcome refusal = assuming ? possibleRefusal(named) : null;
        if (ack.isOfQuote()) {
            return new QuoteRules(old -> assuming && wasRemoved(old.id()) && sweeps.mayBeTaking(old), featureLevel)
                    .decide(book, rules, terms, action, ack, refusal);
        }
        if (ack.form == SeenAck.Form.TRIGGER) {
            return named != null && named.isParked()
                    ? rules.trigger(named, step.sequence)
                    : rules.decide(action, step.sequence, null);
        }
        return rules.decide(action, step.sequence, named, refusal);
    }

    private boolean wasRemoved(long orderId) {
        return feed == null
                ? step.cuts.stream().anyMatch(cut -> cut.orderId == orderId && cut.openQuantity == 0)
                : feed.stream().anyMatch(event -> event.orderId() == orderId && event.kind() == FeedEventCode.REMOVE);
    }

    private boolean mayBeStoppedByBand(@Nullable RestingOrder named) {
        boolean isTrigger =
                ack.form == SeenAck.Form.TRIGGER && named != null && (named.isMarket() || ack.fillCount == 0);
        return ack.outcome == Outcome.CANCELLED_UNFILLED
                && (isTrigger || (ack.kind == ActionKind.NEW && action.price == Action.MARKET_PRICE));
    }

    /** A fok begins no call. */
    private boolean mayBeStoppedByCorridor() {
        return market.mayInterrupt() || (market.mayHaveCorridors() && action.timeInForce == TimeInForce.FOK);
    }

    /** The prices up to the last at which the order traded, or with {@code orCut} met its own. A band or corridor can only stop it between two. */
    private Band reach(Side side, boolean orCut) {
        long last = side == Side.BUY ? 0 : Long.MAX_VALUE;
        if (feed == null) {
            Iterator<RestingOrder> makers = book.orders.queue(side.opposite()).iterator();
            for (int i = 0; i < ack.fillCount && makers.hasNext(); i++) {
                last = makers.next().price();
            }
        } else {
            for (FeedEvent event : feed) {
                RestingOrder met = event.side() != side && (orCut || event.kind() == FeedEventCode.TRADE)
                        ? book.find(event.orderId())
                        : null;
                last = met == null ? last : met.price();
            }
        }
        return Band.endingAt(side, last);
    }

    /** Of an operator's settings, only a halt stops a cancel or a reduce. */
    private @Nullable Outcome possibleRefusal(@Nullable RestingOrder named) {
        boolean isPossible = switch (ack.outcome) {
            case REFUSED_HALTED -> true;
            case REFUSED_FROZEN -> ack.isOfQuote();
            case REFUSED_EXPIRED -> action.terms().expiresMicros != OrderTerms.NEVER;
            case REFUSED_STOP_PRICE -> action.terms().hasStop() || (named != null && named.isParked());
            case REFUSED_RISK -> market.mayHaveRiskLimits() && !ack.kind.isUrgent();
            case REFUSED_TOO_MANY -> (market.mayHaveRiskLimits() || mayHaveTerms(named)) && !ack.kind.isUrgent();
            default -> ack.outcome.isByRule() && !ack.kind.isUrgent();
        };
        return isPossible ? ack.outcome : null;
    }

    private boolean mayHaveTerms(@Nullable RestingOrder named) {
        return action.hasTerms() || (named != null && named.instructions().peak() != OrderTerms.NO_PEAK);
    }

    /** An order's public name is the sequence number of its new. Only the venue can name one side of a quote. */
    private @Nullable RestingOrder namedInRecord() {
        RestingOrder side = ack.isByVenue() ? book.find(ack.orderId) : null;
        if (side != null && side.instructions().quote() && side.owner().name().equals(ack.refId)) {
            return side;
        }
        RestingOrder named = ack.hasRef() ? book.find(step.refSequence) : null;
        return named == null || named.instructions().quote() ? null : named;
    }

    private RestingOrder asTheAckTells(RestingOrder order) {
        long tradedNow = 0;
        if (feed != null) {
            for (FeedEvent event : feed) {
                tradedNow += event.kind() == FeedEventCode.TRADE ? event.quantity() : 0;
            }
        }
        var owner = new RestingOrder.Owner(ack.account, 0, ack.refId);
        boolean postOnly = ack.outcome == Outcome.REFUSED_WOULD_CROSS;
        return new RestingOrder(
                order.id(),
                order.priority(),
                owner,
                order.side(),
                postOnly,
                order.price(),
                order.open(),
                Math.max(0, ack.filledQuantity - tradedNow));
    }

    /** The anonymous order that may be the account's own and have stopped it. */
    private @Nullable RestingOrder possibleObstacle(Side side) {
        boolean killed = ack.kind == ActionKind.NEW
                && action.timeInForce == TimeInForce.FOK
                && ack.outcome == Outcome.CANCELLED_UNFILLED;
        if (killed) {
            return book.orders.firstOf(side.opposite(), KnownBook.NOBODY.account());
        }
        if (ack.outcome == Outcome.CANCELLED_SELF_TRADE) {
            long place = 0;
            for (RestingOrder order : book.orders.queue(side.opposite())) {
                if (place++ == ack.fillCount) {
                    return KnownBook.isAnonymous(order) ? order : null;
                }
            }
        }
        return null;
    }
}
