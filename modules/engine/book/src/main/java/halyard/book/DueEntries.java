package halyard.book;

import halyard.book.markets.Market;
import halyard.book.markets.Markets;
import halyard.book.markets.Protections;
import halyard.book.resting.RestingOrders;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Finds the ticks, draws and announcements that a primary owes the journal. It changes nothing in the books. */
final class DueEntries {
    /** A new epoch goes on from the last entry, so this is the most of a running timer that a takeover can lose. */
    private static final long HEARTBEAT_MICROS = TimeUnit.SECONDS.toMicros(1);

    private static final int MAX_ENTRIES = 512;

    /** With their hidden peaks and stops, of books that may uncross or expire. When thousands open at once, other actions are matched in between. */
    private static final int MAX_ORDERS = 1 << 15;

    private final RestingOrders resting;
    private final Phases phases;
    private final Protections protections;

    /** Where the last look stopped, so that every instrument gets its turn. */
    private int lastInstrument;

    DueEntries(Parts parts) {
        resting = parts.resting();
        phases = parts.phases();
        protections = parts.protections();
    }

    List<Control> next(long stampMicros, long doubtMicros, RandomGenerator random) {
        Markets markets = resting.markets();
        long nowMicros = Math.max(markets.nowMicros(), stampMicros);
        var entries = new ArrayList<Control>();
        long orders = 0;
        long timerEndMicros = protections.nextEndMicros();
        for (int next = markets.watchedAfter(lastInstrument); next >= 0; next = markets.watchedAfter(next)) {
            Market market = markets.of(next);
            markets.setWatched(
                    next,
                    market.isInCall() || market.owesStateChange || market.expiries.firstMicros() != OrderTerms.NEVER);
            long book = resting.existingBook(market.instrument);
            boolean changesOrders = phases.isEndDue(market, nowMicros) || market.expiries.firstMicros() <= nowMicros;
            orders += changesOrders ? resting.weights().of(next).workOfAll() : 0;
            if (entries.size() >= MAX_ENTRIES || (orders > MAX_ORDERS && !entries.isEmpty())) {
                return entries;
            }
            lastInstrument = market.instrument;
            if (market.owesStateChange) {
                entries.add(new MarketControl.AnnounceState(market.instrument));
            }
            if (market.isInCall() && !market.isDrawn) {
                long extraMicros = random.nextLong(market.maxExtraMicros() + 1);
                entries.add(new MarketControl.DrawEnd(market.instrument, market.draw, extraMicros));
            }
            // A tick may uncross the book, with orders that may have expired.
            boolean mustWait = doubtMicros > 0
                    && market.isInCall()
                    && market.expiries.hasAnyBetween(nowMicros, nowMicros + doubtMicros);
            if (market.isInCall() && market.endMicros > markets.nowMicros()) {
                timerEndMicros = Math.min(timerEndMicros, market.endMicros);
            }
            if (!mustWait && (changesOrders || Auctions.isIndicativeDue(market, book, nowMicros))) {
                entries.add(new MarketControl.Tick(market.instrument));
            }
        }
        lastInstrument = 0;
        boolean isTimerRunning = timerEndMicros != Long.MAX_VALUE;
        if (entries.isEmpty()
                && isTimerRunning
                && nowMicros >= Math.min(timerEndMicros, markets.nowMicros() + HEARTBEAT_MICROS)) {
            entries.add(MarketControl.ClockStep.NONE);
        }
        return entries;
    }
}
