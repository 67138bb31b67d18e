package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.markets.Markets;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.book.resting.RestingOrders;
import halyard.book.resting.SweepPrefetcher;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.Corridor;
import halyard.orders.FeatureLevel;
import halyard.orders.Notice;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.util.concurrent.TimeUnit;

/** Ends calls: extends or holds one whose price is out of bounds, and otherwise uncrosses its book. Meanwhile it publishes that price. */
final class Auctions {
    private static final long INDICATIVE_GAP_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final RestingOrders resting;
    private final OrderTable orders;
    private final SweepPrefetcher buys;
    private final SweepPrefetcher sells;
    private final Markets markets;
    private final Rules rules;
    private final Steps steps;
    private final Fills fills;
    private final Phases phases;
    private final Consequences consequences;
    private final AuctionPrice auction;
    private final AuctionPrice shownAuction;

    Auctions(Parts parts, Consequences consequences) {
        this.consequences = consequences;
        resting = parts.resting();
        orders = resting.table();
        buys = new SweepPrefetcher(resting);
        sells = new SweepPrefetcher(resting);
        markets = resting.markets();
        rules = parts.rules();
        steps = parts.steps();
        fills = parts.fills();
        phases = parts.phases();
        auction = new AuctionPrice(resting.ladders(), level -> 0);
        shownAuction = new AuctionPrice(resting.ladders(), resting.reserves()::of);
    }

    void tick(Market market, long book) {
        phases.closeIfLapsed(market, book);
        if (phases.isEndDue(market, markets.nowMicros())) {
            end(market, book);
        }
        if (isIndicativeDue(market, book, markets.nowMicros())) {
            market.nextIndicativeMicros = markets.nowMicros() + INDICATIVE_GAP_MICROS;
            market.indicatedSequence = Book.sequence(book);
            market.indicatedLastPrice = Book.lastPrice(book);
            // Even the true price would let anyone measure a reserve, with orders that are cancelled in time.
            AuctionPrice published = rules.featureLevel() >= FeatureLevel.SHOWN_INDICATIVES ? shownAuction : auction;
            steps.listener.onNotice(indicative(published, market.instrument, book));
        }
    }

    static boolean isIndicativeDue(Market market, long book, long nowMicros) {
        return market.isInCall()
                && nowMicros >= market.nextIndicativeMicros
                && (market.indicatedSequence != Book.sequence(book)
                        || market.indicatedLastPrice != Book.lastPrice(book));
    }

    Notice.Indicative indicative(int instrument, long book) {
        return indicative(auction, instrument, book);
    }

    private Notice.Indicative indicative(AuctionPrice found, int instrument, long book) {
        found.find(book);
        long bid = found.price == 0 ? bestLimit(Book.ladder(book, Side.BUY)) : 0;
        long offer = found.price == 0 ? bestLimit(Book.ladder(book, Side.SELL)) : 0;
        return new Notice.Indicative(
                instrument, Book.sequence(book), found.price, found.demand, found.supply, bid, offer);
    }

    /** It passes the corridors, but not the band or a halt. */
    void force(Market market, long book, boolean sparesInterruption) {
        phases.closeIfLapsed(market, book);
        if (!market.isInCall() || (sparesInterruption && market.isInterrupted())) {
            return;
        }
        auction.find(book);
        if (rules.stateOf(market.instrument) != TradingState.OPEN) {
            steps.decline(market.instrument, Notice.Reason.NOT_OPEN);
        } else if (auction.price != 0 && !rules.allowsTradeAt(market.instrument, auction.price)) {
            steps.decline(market.instrument, Notice.Reason.PRICE_OUTSIDE_BAND);
        } else {
            uncross(market, book, auction.price);
        }
    }

    private void end(Market market, long book) {
        auction.find(book);
        long price = auction.price;
        long last = Book.lastPrice(book);
        if (price == 0) {
            uncross(market, book, price);
        } else if (!rules.allowsTradeAt(market.instrument, price)) {
            phases.holdForBand(market, book);
        } else if (market.phase == TradingPhase.CALL
                && (price < market.lowestInCorridors(book) || price > market.highestInCorridors(book))) {
            phases.interrupt(market, book);
        } else if (market.phase == TradingPhase.VOLATILITY
                && Math.abs(price - last) > market.reach(Corridor.WIDE, last)) {
            phases.enter(market, book, TradingPhase.HELD);
        } else {
            uncross(market, book, price);
        }
    }

    private void uncross(Market market, long book, long price) {
        if (price != 0) {
            trade(market, book, price);
            resting.setLastPrice(market.instrument, book, price);
            resting.setStaticReference(market.instrument, book, price);
        }
        phases.cancelAuctionOrders(market, book);
        if (Book.lastPrice(book) != 0) {
            phases.publishOfficial(
                    market, book, market.callKind(), Book.lastPrice(book), auction.volume(), markets.nowMicros());
        }
        phases.finish(market, book);
        if (price != 0) {
            consequences.noteTrades(market, price, price);
            consequences.run(market, book);
        }
    }

    /** Each buy in turn takes from the sells. A sell keeps its turn even when a new peak has sent it to the back. */
    private void trade(Market market, long book, long price) {
        long bids = Book.ladder(book, Side.BUY);
        long offers = Book.opposite(bids);
        Result result = steps.result;
        int sell = resting.firstThrough(offers, price);
        lookAhead(buys, bids, price);
        lookAhead(sells, offers, price);
        sells.beforeMeeting(sell);
        for (int buy = resting.firstThrough(bids, price);
                buy != NONE && sell != NONE;
                buy = resting.firstThrough(bids, price)) {
            buys.beforeMeeting(buy);
            long at = orders.at(buy);
            steps.beginFor(book, at, ActionKind.REPLACE);
            resting.readDetails(at, result.details);
            result.filledBefore = result.filledQuantity;
            result.openQuantity = Order.openQuantity(at);
            while (result.openQuantity > 0 && sell != NONE) {
                long quantity = Math.min(result.openQuantity, Order.openQuantity(orders.at(sell)));
                result.openQuantity -= quantity;
                if (!fills.trade(market, book, offers, sell, price, quantity, result)) {
                    sell = resting.firstThrough(offers, price);
                    sells.beforeMeeting(sell);
                }
            }
            endBuy(market, book, buy, result);
        }
        buys.end();
        sells.end();
    }

    private void lookAhead(SweepPrefetcher side, long ladder, long price) {
        long volume = auction.volume();
        side.ahead().list(ladder, Ladder.rankOf(ladder, price), volume < 0 ? Long.MAX_VALUE : volume);
        side.begin();
    }

    private void endBuy(Market market, long book, int buy, Result result) {
        long priority = result.details.priority;
        fills.fillQueued(
                market,
                book,
                Book.ladder(book, Side.BUY),
                buy,
                result.filledQuantity - result.filledBefore,
                result.details);
        boolean isOpen = result.openQuantity > 0;
        if (isOpen) {
            resting.trails().extend(orders.at(buy), result.trail.latestId, result.value);
        }
        if (Steps.wasShown(result)) {
            result.change = !isOpen
                    ? BookChange.REMOVED
                    : priority == result.details.priority ? BookChange.RESIZED : BookChange.MOVED;
        }
        result.outcome = isOpen ? Outcome.RESTED : Outcome.TRADED;
        steps.end(StepKind.UNCROSS);
    }

    private long bestLimit(long ladder) {
        Ladders ladders = resting.ladders();
        int level = Ladder.bestRank(ladder) == 0 ? ladders.after(ladders.at(Ladder.best(ladder))) : Ladder.best(ladder);
        return Ladder.limit(ladder, ladders.at(level));
    }
}
