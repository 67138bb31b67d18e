package halyard.book;

import halyard.book.markets.Market;
import halyard.book.markets.Markets;
import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.records.OrderSort;
import halyard.book.resting.RestingOrders;
import halyard.orders.CallKind;
import halyard.orders.CancelCause;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.MarketPhase;
import halyard.orders.Notice;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/** Begins and leaves calls, keeps their time, and announces each change of an instrument's phase. */
final class Phases {
    private static final int UNCOUNTED = -1;

    private final RestingOrders resting;
    private final Markets markets;
    private final Rules rules;
    private final Steps steps;
    private int missedCloses = UNCOUNTED;

    Phases(RestingOrders resting, Rules rules, Steps steps) {
        this.resting = resting;
        markets = resting.markets();
        this.rules = rules;
        this.steps = steps;
    }

    /** It takes over any other call, so that a close can't be lost to an interruption. A repeat does nothing. */
    void start(Market market, long book, MarketControl.StartCall call) {
        if (market.isDelisted) {
            steps.decline(market.instrument, Notice.Reason.DELISTED);
            return;
        }
        closeIfLapsed(market, book);
        if (call.equals(market.finished)) {
            steps.decline(market.instrument, Notice.Reason.REPEATED_CALL);
        } else if (!call.equals(market.request)) {
            if (identifiesCalls() && call.kind() != market.callKind()) {
                cancelAuctionOrders(market, book);
            }
            market.finished = null;
            market.unfinished.clear();
            market.request = call;
            startTime(market, call.minimumMicros());
            enter(market, book, TradingPhase.CALL);
        }
    }

    /** Follows an uncross. */
    void finish(Market market, long book) {
        restrictAsRequested(market);
        enter(market, book, TradingPhase.CONTINUOUS);
        if (market.hasMissedClose && market.callKind() == CallKind.CLOSING) {
            market.hasMissedClose = false;
            missedCloses = UNCOUNTED;
        }
        if (identifiesCalls() && market.callKind() != CallKind.REOPENING) {
            market.finished = market.request;
        }
        market.request = null;
    }

    /** A position has one change of status at most, so each closing call is left by a later entry of its own. */
    void endDay() {
        missedCloses = UNCOUNTED;
        for (Market market : markets.all()) {
            market.hasLapsed = identifiesCalls() && market.callKind() == CallKind.CLOSING;
            market.hasMissedClose = market.hasLapsed && datesPrices() && !market.isDelisted;
            market.unfinished.clear();
            if (isOpen(market)) {
                market.finished = null;
            }
        }
    }

    int missedCloses() {
        if (missedCloses == UNCOUNTED) {
            missedCloses = (int) markets.all().stream()
                    .filter(market -> market.hasMissedClose)
                    .count();
        }
        return missedCloses;
    }

    /** A price of 0 withdraws the last of its kind. */
    void publishOfficial(Market market, long book, CallKind kind, long price, long volume, long timeMicros) {
        var official =
                new Notice.OfficialPrice(market.instrument, Book.sequence(book), kind, price, volume, timeMicros);
        market.officialPrices.compute(kind, (unused, last) -> price == 0 ? null : official);
        steps.listener.onNotice(official);
    }

    void correctOfficial(Market market, long book, Notice.OfficialPrice wrong, long price) {
        publishOfficial(market, book, wrong.kind(), price, 0, datesPrices() ? wrong.timeMicros() : markets.nowMicros());
    }

    void closeIfLapsed(Market market, long book) {
        if (market.hasLapsed) {
            restrictAsRequested(market);
            abandon(market, book);
        }
    }

    void onStateSet(Market market, long book, boolean wasOpen) {
        if (wasOpen != isOpen(market)) {
            market.finished = null;
        }
        if (wasOpen && !isOpen(market)) {
            market.unfinished.forgetCalls(); // Each stop may need a reopening call of its own.
        }
        if (market.hasLapsed) {
            abandon(market, book);
        } else if (!wasOpen && isOpen(market) && market.isInCall()) {
            startTime(market, market.minimumMicros); // Nobody could enter orders meanwhile.
        }
    }

    void cancelAuctionOrders(Market market, long book) {
        if (market.auctionOnly.isEmpty()) {
            return;
        }
        var leftovers = new IntArrayList();
        market.auctionOnly.forEachInt(leftovers::addInt);
        market.auctionOnly = new IntHashSet();
        for (int order : OrderSort.sorted(leftovers.toIntArray(), resting.table(), Order::orderId)) {
            steps.cancel(book, order, CancelCause.END_OF_AUCTION);
        }
    }

    void interrupt(Market market, long book) {
        startTime(market, market.interruptionMicros);
        enter(market, book, TradingPhase.VOLATILITY);
    }

    /** The call can't end until the primary has drawn its extra time. */
    void startTime(Market market, long minimumMicros) {
        market.draw++;
        market.isDrawn = false;
        market.minimumMicros = minimumMicros;
        market.endMicros = markets.nowMicros() + minimumMicros;
    }

    static void onDraw(Market market, MarketControl.DrawEnd drawn) {
        if (!market.isDrawn && drawn.draw() == market.draw) {
            market.isDrawn = true;
            market.endMicros += drawn.extraMicros();
        }
    }

    boolean isEndDue(Market market, long nowMicros) {
        boolean runs = market.isInCall() && market.shownPhase() != TradingPhase.HELD;
        return market.hasLapsed || (runs && market.isDrawn && nowMicros >= market.endMicros && isOpen(market));
    }

    void enter(Market market, long book, TradingPhase phase) {
        markets.setWatched(market.instrument, true);
        market.phase = phase;
        market.isHeldByBand = false;
        announce(market, book);
    }

    /** The feed tells that a wider band has released a call only at a later position. */
    MarketPhase lastTold(Market market) {
        return market.owesStateChange && rules.featureLevel() >= FeatureLevel.TOLD_PHASES
                ? MarketPhase.HELD
                : market.publicPhase();
    }

    void onTold(Market market) {
        market.owesStateChange &= rules.featureLevel() < FeatureLevel.TOLD_PHASES;
    }

    void holdForBand(Market market, long book) {
        market.isHeldByBand = true;
        announce(market, book);
    }

    /** The engine itself makes an instrument's state stricter, and records that as the operator's command would have. */
    void restrict(Market market, TradingState state, boolean forVenue) {
        int subject = forVenue ? Setting.AskedState.VENUE : market.instrument;
        TradingState asked = rules.askedStateOf(subject);
        if (asked == null || state.isStricterThan(asked)) {
            rules.apply(new Setting.AskedState(subject, state));
        }
        rules.apply(new Setting.Trading(market.instrument, state));
    }

    /** Leaves a call without an uncross. A book that is still crossed waits in a reopening call. */
    private void abandon(Market market, long book) {
        cancelAuctionOrders(market, book);
        if (datesPrices() && market.officialPrices.containsKey(CallKind.CLOSING)) {
            publishOfficial(market, book, CallKind.CLOSING, 0, 0, markets.nowMicros()); // It would pass for this day's.
        }
        market.finished = isOpen(market) ? null : market.request;
        market.request = null;
        market.hasLapsed = false;
        var auction = new AuctionPrice(resting.ladders(), level -> 0);
        auction.find(book);
        if (auction.price == 0) {
            enter(market, book, TradingPhase.CONTINUOUS);
        } else {
            startTime(market, market.interruptionMicros);
            enter(market, book, TradingPhase.CALL);
        }
    }

    private void restrictAsRequested(Market market) {
        MarketControl.StartCall request = market.request;
        if (request != null && request.after() != TradingState.OPEN && isOpen(market)) {
            restrict(market, request.after(), request.forVenue());
        }
    }

    private boolean isOpen(Market market) {
        return rules.stateOf(market.instrument) == TradingState.OPEN;
    }

    private boolean datesPrices() {
        return rules.featureLevel() >= FeatureLevel.DATED_PRICES;
    }

    private boolean identifiesCalls() {
        return rules.featureLevel() >= FeatureLevel.IDENTIFIED_CALLS;
    }

    private void announce(Market market, long book) {
        onTold(market);
        market.indicatedSequence = Market.UNPUBLISHED;
        steps.listener.onNotice(new Notice.PhaseChange(
                market.instrument,
                Book.sequence(book),
                market.shownPhase(),
                market.callKind(),
                rules.stateOf(market.instrument)));
    }
}
