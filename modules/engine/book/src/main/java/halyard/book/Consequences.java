package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.markets.Protections;
import halyard.book.markets.QuoteFences;
import halyard.book.markets.Trips;
import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.book.resting.RestingOrders;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.orders.TradingState;
import org.agrona.collections.IntArrayQueue;

/** The venue's own steps around an entry: the expiries before it, and after a trade the tripped protections and the triggered stops. */
final class Consequences {
    private static final Side[] SIDES = Side.values();

    final Trips trips;
    final QuoteFences fences;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final Rules rules;
    private final Refusals refusals;
    private final Protections protections;
    private final Steps steps;
    private final Match match;
    private final Matcher matcher;
    private final Phases phases;
    private final IntArrayQueue trippedAccounts = new IntArrayQueue();
    private final IntArrayQueue accountsToPull = new IntArrayQueue();

    /** They have left their ladders, and stay open until they run. */
    private final IntArrayQueue triggeredStops = new IntArrayQueue();

    Consequences(Parts parts) {
        resting = parts.resting();
        orders = resting.table();
        rules = parts.rules();
        trips = new Trips(rules);
        fences = new QuoteFences(rules);
        refusals = parts.refusals();
        protections = parts.protections();
        steps = parts.steps();
        match = parts.match();
        matcher = parts.matcher();
        phases = parts.phases();
    }

    void expire(Market market, long book) {
        while (market.expiries.firstMicros() <= resting.markets().nowMicros()) {
            steps.cancel(book, market.expiries.firstOrder(), CancelCause.EXPIRY);
        }
    }

    /** Notes what must follow an incoming order's step. */
    void note(Market market, long book, Result step) {
        if (step.fillCount > 0) {
            noteTrades(
                    market, Math.min(match.firstPrice, match.lastPrice), Math.max(match.firstPrice, match.lastPrice));
        }
        if (match.interrupts) {
            match.interrupts = false;
            phases.interrupt(market, book);
        }
    }

    void noteTrades(Market market, long lowest, long highest) {
        protections.trip(trippedAccounts);
        long buys = resting.stopLadder(market.instrument, Side.BUY);
        long sells = resting.stopLadder(market.instrument, Side.SELL);
        int buy = resting.firstThrough(buys, highest);
        int sell = resting.firstThrough(sells, lowest);
        // After a closing call nothing may trade, so the stops wait for the next trade that reaches them.
        while ((buy != NONE || sell != NONE) && rules.stateOf(market.instrument) == TradingState.OPEN) {
            if (sell == NONE || (buy != NONE && Order.priority(orders.at(buy)) < Order.priority(orders.at(sell)))) {
                buy = take(buys, buy, highest);
            } else {
                sell = take(sells, sell, lowest);
            }
        }
    }

    void run(Market market, long book) {
        pullTrippedQuotes(market, book);
        while (!triggeredStops.isEmpty()) {
            trigger(market, book, triggeredStops.pollInt());
            pullTrippedQuotes(market, book);
        }
    }

    /** The accounts whose protection the entry has tripped lose their quotes in the shard's other books too. */
    void endEntry() {
        while (!accountsToPull.isEmpty()) {
            pullQuotes(accountsToPull.pollInt(), MarketControl.EVERY, CancelCause.PROTECTION);
        }
    }

    /** Returns how many sides it cancelled. */
    int pullQuotes(int account, int instrument, CancelCause cause) {
        OrderIndex index = resting.index();
        int count = 0;
        for (int each : instrument == MarketControl.EVERY ? index.quotedBy(account) : new int[] {instrument}) {
            if (index.findQuote(account, each, Side.BUY) != NONE || index.findQuote(account, each, Side.SELL) != NONE) {
                Market market = resting.markets().of(each);
                long book = resting.book(each);
                expire(market, book);
                count += pullSides(market, book, account, cause);
            }
        }
        return count;
    }

    /** Returns the next that the price reaches. */
    private int take(long stops, int stop, long price) {
        resting.withdraw(stops, stop, orders.at(stop));
        triggeredStops.addInt(stop);
        return resting.firstThrough(stops, price);
    }

    private void trigger(Market market, long book, int stop) {
        long at = orders.at(stop);
        if (refusals.isOwnerBlocked(at)) {
            steps.cancelTriggered(book, stop, CancelCause.BLOCK); // The block's sweep has yet to reach it.
            return;
        }
        steps.beginFor(book, at, ActionKind.REPLACE);
        steps.result.outcome = matcher.trigger(market, book, stop, steps.action, steps.result);
        steps.end(StepKind.TRIGGER);
        note(market, book, steps.result);
    }

    private void pullTrippedQuotes(Market market, long book) {
        while (!trippedAccounts.isEmpty()) {
            int account = trippedAccounts.pollInt();
            steps.listener.onNotice(trips.next(market.instrument, Book.sequence(book), account));
            pullSides(market, book, account, CancelCause.PROTECTION);
            accountsToPull.addInt(account);
            fences.raise(account, market.instrument);
        }
    }

    private int pullSides(Market market, long book, int account, CancelCause cause) {
        int count = 0;
        for (Side side : SIDES) {
            int quote = resting.index().findQuote(account, market.instrument, side);
            if (quote != NONE) {
                steps.cancel(book, quote, cause);
                count++;
            }
        }
        return count;
    }
}
