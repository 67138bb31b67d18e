package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.MarketPhase;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.referencebook.AuctionPrice;
import halyard.referencebook.ReferenceBook;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import halyard.referencebook.Uncross;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Follows one instrument's phase, and checks the steps that the venue takes by itself: uncrosses, triggers, expiries and busts. */
final class MarketAudit {

    private final Evidence evidence;
    private final MarketNews news;

    /** The rulings whose trades are busted later, by sequence number. Empty until they have come. */
    private final Long2ObjectHashMap<Optional<Ruling>> toBust = new Long2ObjectHashMap<>();

    /** The order IDs of the stops that this position's trades have reached, in the order to run them. */
    private final Set<Long> dueStops = new LinkedHashSet<>();

    private MarketNews.Status atEnd = MarketNews.Status.TRADING;
    private @Nullable Uncross uncross;
    private @Nullable Sighting lastTrade;
    private long position;
    private long lastPrice;
    private long meetingsLeft;
    private boolean inCall;
    private boolean endsCall;
    /** A market order ends alike at a band and at a corridor, but only the corridor begins a call. */
    private boolean callInDoubt;

    MarketAudit(Evidence evidence, int instrument) {
        this.evidence = evidence;
        news = evidence.newsOf(instrument);
        news.bustsBySequence.values().forEach(bust -> toBust.put(bust.tradeSequence(), Optional.empty()));
    }

    /** A snapshot leaves out the instruments that trade continuously. */
    void onSnapshot(long snapshotPosition) {
        if (!news.statusesByPosition.isEmpty()) {
            news.statusesByPosition.putIfAbsent(snapshotPosition, MarketNews.Status.TRADING);
        }
    }

    /** Whether the venue may have corridors. */
    boolean mayHaveCorridors() {
        return evidence.hasMarket;
    }

    boolean mayHaveRiskLimits() {
        return evidence.settings.allows(Allowance.RISK_LIMITS);
    }

    long meetingsLeft() {
        return meetingsLeft;
    }

    boolean isInCall() {
        return inCall;
    }

    /** Whether a step of this position may yet begin a call. */
    boolean mayInterrupt() {
        return !inCall && atEnd.phase() == MarketPhase.VOLATILITY;
    }

    /** Takes it that an earlier step of this position began the call. Returns false if none can have. */
    boolean assumeCallBegan() {
        inCall |= callInDoubt;
        return callInDoubt;
    }

    void beginStep(Step step, Sighting survivor) {
        if (survivor.stamp.position != position) {
            if (!dueStops.isEmpty()) {
                evidence.findings.report(Promise.RIGHT, survivor, "comes before the triggers of orders " + dueStops);
                dueStops.clear();
            }
            position = survivor.stamp.position;
            inCall = news.statusAfter(position - 1).phase().isCall();
            atEnd = news.statusAfter(position);
            endsCall = inCall && news.statusesByPosition.containsKey(position);
            callInDoubt = false;
            meetingsLeft = Result.MAX_MEETINGS;
            uncross = null;
        }
        SeenAck ack = step.ack();
        if (endsCall && ack != null && ack.form == SeenAck.Form.TRIGGER) {
            endsCall = false;
            inCall = false;
        }
    }

    boolean isUncross(Step step, Sighting survivor) {
        return endsCall && step.acked.isEmpty() && survivor.showsTrade();
    }

    /** What the rules give for the next buy of an uncross, or null if the feed has something else. */
    @Nullable
    Ruling ruleOnUncross(KnownBook book, Sighting survivor, List<FeedEvent> feed) {
        long price = feed.stream()
                .filter(event -> event.kind() == FeedEventCode.TRADE)
                .mapToLong(FeedEvent::price)
                .findFirst()
                .orElse(0);
        if (uncross == null) {
            // An operator may have set the last price, which breaks ties.
            if (book.isWhole && priceOf(book, lastPrice) != price && priceOf(book, price) != price) {
                evidence.findings.report(
                        Promise.RIGHT, survivor, "is not at the auction's price of " + priceOf(book, lastPrice));
            }
            uncross = new Uncross(book.orders, price);
        }
        Ruling ruling = uncross.next(survivor.stamp.sequence);
        List<FeedEvent> due = ruling == null ? List.of() : ShownEvents.of(ruling, book.orders);
        if (due.equals(feed)) {
            return ruling;
        }
        if (book.isWhole) {
            evidence.findings.report(Promise.RIGHT, survivor, "is wrong: the uncross gives " + due);
        }
        uncross = new Uncross(new ReferenceBook(), price); // Its ranking is of no more use.
        return null;
    }

    /** Returns whether the step is a bust. */
    boolean undoesTrade(@Nullable KnownBook book, Sighting survivor) {
        SeenBust bust = toBust.isEmpty() ? null : news.bustsBySequence.get(survivor.stamp.sequence);
        Ruling ruling = bust == null
                ? null
                : toBust.getOrDefault(bust.tradeSequence(), Optional.empty()).orElse(null);
        if (bust == null || book == null) {
            return bust != null;
        }
        if (ruling == null) {
            book.lastUnknownTradeBusted = Math.max(book.lastUnknownTradeBusted, bust.tradeSequence());
            return true;
        }
        Ruling.Trade trade =
                bust.fillIndex() >= 0 && bust.fillIndex() < ruling.trades().size()
                        ? ruling.trades().get(bust.fillIndex())
                        : null;
        if (trade == null || trade.price() != bust.price() || trade.quantity() != bust.quantity()) {
            evidence.findings.report(Promise.RIGHT, survivor, "is " + bust + ", and there was no such trade");
        } else {
            book.bust(trade.maker().id(), trade.quantity());
            book.bust(Objects.requireNonNull(ruling.order()).id(), trade.quantity());
        }
        return true;
    }

    /** Comes after a ruling has been carried out. */
    void onRuling(KnownBook book, Step step, Sighting survivor, Ruling ruling) {
        SeenAck ack = step.ack();
        String fault =
                ack == null || !ack.isByVenue() || ruling.order() == null ? null : faultOf(book, ack, ruling.order());
        long lowest = Long.MAX_VALUE;
        long highest = 0;
        for (Ruling.Trade trade : ruling.trades()) {
            lastPrice = trade.price();
            lowest = Math.min(lowest, lastPrice);
            highest = Math.max(highest, lastPrice);
            if (trade.maker().instructions().expiresMicros() <= survivor.stamp.timeMicros) {
                fault = "trades with order " + trade.maker().id() + ", which had expired";
            }
        }
        inCall |= ruling.interrupts();
        meetingsLeft -= ack == null ? 0 : ruling.meetings();
        callInDoubt = mayInterrupt() && (endsMarketOrder(ack, ruling) || (callInDoubt && meetsNoOrder(ruling)));
        if (fault != null) {
            evidence.findings.report(Promise.RIGHT, ack == null ? survivor : ack, fault);
        }
        reachStops(book, survivor, lowest, highest);
        if (!toBust.isEmpty()) {
            toBust.replace(step.sequence, Optional.of(ruling));
        }
    }

    /** Nothing explains the step. A stop still waits, and is due once reached, if the record would show any change to it. */
    void onUnexplained(KnownBook book, Step step, Sighting survivor, List<FeedEvent> feed) {
        SeenAck ack = step.ack();
        if (ack != null) {
            book.loseSightOf(ack.orderId);
            if (ack.isOfQuote()) {
                book.onUnexplainedQuote(ack.orderId);
            }
        }
        boolean mayAmendAStop = ack == null
                && feed.isEmpty()
                && (evidence.settings.allows(Allowance.SHARED_STOPS)
                        || evidence.inDoubt.getOrDefault(step.instrument, 0L) > 0);
        for (RestingOrder order : book.hiddenOrders()) {
            RestingOrder.Owner owner = order.owner();
            if (mayAmendAStop
                    || !order.isParked()
                    || !evidence.coverage.covers(owner.session(), owner.account(), survivor.stamp)) {
                book.loseSightOf(order.id());
            }
        }
        dueStops.removeIf(id -> book.stops.find(id) == null);
        LongSummaryStatistics prices = feed.stream()
                .filter(event -> event.kind() == FeedEventCode.TRADE)
                .mapToLong(FeedEvent::price)
                .summaryStatistics();
        reachStops(book, survivor, prices.getMin(), prices.getMax());
    }

    void onBookLost() {
        dueStops.clear();
    }

    /** The instrument has no further step up to this position. */
    void onEnd(long lastPosition) {
        if (lastTrade != null && !dueStops.isEmpty() && position <= lastPosition) {
            evidence.findings.report(Promise.RIGHT, lastTrade, "is not followed by the triggers of orders " + dueStops);
        }
    }

    private void reachStops(KnownBook book, Sighting trade, long lowest, long highest) {
        if (highest > 0 && evidence.hasMarket && (atEnd.isOpen() || !endsCall)) {
            lastTrade = trade;
            book.stops.takeTriggered(lowest, highest).forEach(stop -> dueStops.add(stop.id()));
        }
    }

    private @Nullable String faultOf(KnownBook book, SeenAck ack, RestingOrder order) {
        boolean isNext = !dueStops.isEmpty() && dueStops.iterator().next() == order.id();
        boolean wasDue = dueStops.remove(order.id());
        if (ack.form == SeenAck.Form.TRIGGER) {
            return isNext || (wasDue && !book.isWhole) ? null : "is not the next stop that a trade has reached";
        }
        boolean fits = switch (ack.cancelCause) {
            case EXPIRY -> order.instructions().expiresMicros() <= ack.stamp.timeMicros;
            case END_OF_AUCTION -> order.instructions().auctionOnly();
            case PROTECTION -> order.instructions().quote();
            default -> true;
        };
        boolean hasUnknownTerms = order.owner().session() == KnownBook.NOBODY.session();
        return fits || hasUnknownTerms ? null : "has a cause that doesn't suit " + order.instructions();
    }

    private static boolean endsMarketOrder(@Nullable SeenAck ack, Ruling ruling) {
        RestingOrder order = ruling.order();
        return ack != null
                && !ack.isByVenue()
                && ruling.outcome() == Outcome.CANCELLED_UNFILLED
                && order != null
                && order.isMarket();
    }

    private static boolean meetsNoOrder(Ruling ruling) {
        return ruling.trades().isEmpty() && ruling.cuts().isEmpty() && ruling.outcome() != Outcome.CANCELLED_SELF_TRADE;
    }

    private static long priceOf(KnownBook book, long lastPrice) {
        AuctionPrice auction = AuctionPrice.of(book.orders, lastPrice);
        return auction == null ? 0 : auction.price();
    }
}
