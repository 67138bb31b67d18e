package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.referencebook.Band;
import halyard.referencebook.MatchingRules;
import halyard.referencebook.ReferenceBook;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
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

    private final ReferenceBook book;
    private final Step step;
    private final AckedAction acked;
    private final SeenAck ack;
    private final @Nullable List<FeedEvent> feed;
    private final boolean everyIdIsKnown;
    private final Action action = new Action();

    Explanation(ReferenceBook book, Step step, @Nullable List<FeedEvent> feed, boolean everyIdIsKnown) {
        this.book = book;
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
                + ", " + ruling.trades().size() + " fills] and " + KnownBook.eventsOf(ruling)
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
        return ruling.outcome() == ack.outcome
                && ruling.trades().size() == ack.fillCount
                && ack.orderId == (order == null ? 0 : order.id())
                && ack.openQuantity == (order == null ? 0 : order.open())
                && ack.filledQuantity == (order == null ? 0 : order.filled())
                && (feed == null || feed.equals(KnownBook.eventsOf(ruling)));
    }

    private Ruling rule(Terms terms, boolean assuming, long maxTrades) {
        terms.restore(ack, action);
        boolean idsInDoubt = assuming && !everyIdIsKnown;
        boolean refInDoubt = idsInDoubt && step.refSequence == 0 && !ack.refId.equals(ack.clientId);
        if (ack.kind == ActionKind.NEW) {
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
        RestingOrder obstacle = assuming ? possibleObstacle(named == null ? action.side : named.side()) : null;
        return new MatchingRules(book, obstacle, maxTrades)
                .within(assuming ? possibleBand() : Band.ANY)
                .decide(action, step.sequence, named, assuming ? possibleRefusal() : null);
    }

    /** The band that may have stopped a market order. It can only do so between two prices. */
    private Band possibleBand() {
        if (ack.kind != ActionKind.NEW
                || action.price != Action.MARKET_PRICE
                || ack.outcome != Outcome.CANCELLED_UNFILLED) {
            return Band.ANY;
        }
        long place = 0;
        for (RestingOrder order : book.queue(action.side.opposite())) {
            if (ack.fillCount == 0) {
                return Band.endingAt(action.side, order.price() + (action.side == Side.BUY ? -1 : 1));
            }
            if (++place == ack.fillCount) {
                return Band.endingAt(action.side, order.price());
            }
        }
        return Band.ANY;
    }

    /** Of an operator's settings, only a halt stops a cancel or a reduce. */
    private @Nullable Outcome possibleRefusal() {
        return ack.outcome == Outcome.REFUSED_HALTED || (ack.outcome.isByRule() && !ack.kind.isUrgent())
                ? ack.outcome
                : null;
    }

    /** An order's public name is the sequence number of its new. */
    private @Nullable RestingOrder namedInRecord() {
        return ack.hasRef() ? book.find(step.refSequence) : null;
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
            return book.firstOf(side.opposite(), KnownBook.NOBODY.account());
        }
        if (ack.outcome == Outcome.CANCELLED_SELF_TRADE) {
            long place = 0;
            for (RestingOrder order : book.queue(side.opposite())) {
                if (place++ == ack.fillCount) {
                    return KnownBook.isAnonymous(order) ? order : null;
                }
            }
        }
        return null;
    }
}
