package halyard.referencebook;

import halyard.orders.TradingState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/** What follows an incoming order's match or an uncross, all before the instrument's next input (G3, S4, S5). */
final class Consequences {
    private final Market market;
    private final Queue<Integer> trippedAccounts = new ArrayDeque<>();
    private final Queue<RestingOrder> triggeredStops = new ArrayDeque<>();

    Consequences(Market market) {
        this.market = market;
    }

    /** Takes an incoming order's step, and notes what must follow it. */
    void takeAndNote(Cause cause, Ruling ruling) {
        noteTrades(market.take(cause, ruling));
        if (ruling.interrupts()) {
            market.calls.interrupt();
        }
    }

    void noteTrades(List<Execution> trades) {
        if (trades.isEmpty()) {
            return;
        }
        market.prices.last = trades.get(trades.size() - 1).price();
        trippedAccounts.addAll(market.protection.count(trades, market.nowMicros()));
        // After a closing call nothing may trade, so the stops wait for the next trade that reaches them.
        if (market.state() == TradingState.OPEN) {
            LongSummaryStatistics prices =
                    trades.stream().mapToLong(Execution::price).summaryStatistics();
            triggeredStops.addAll(market.orders.stops.takeTriggered(prices.getMin(), prices.getMax()));
        }
    }

    void run() {
        pullTrippedQuotes();
        while (!triggeredStops.isEmpty()) {
            trigger(triggeredStops.remove());
            pullTrippedQuotes();
        }
    }

    private void pullTrippedQuotes() {
        while (!trippedAccounts.isEmpty()) {
            int account = trippedAccounts.remove();
            market.publish(new Step.Freeze(market.instrument, market.sequence(), account, ++market.shard.trips));
            market.quotes.pull(account);
            market.shard.accountsToPull.add(account);
            market.shard.latestTrips.put(account, new ShardState.Trip(market.instrument, market.shard.position));
        }
    }

    private void trigger(RestingOrder stop) {
        if (market.shard.isBlocked(stop.owner().account(), stop.owner().session())) {
            market.cancel(stop, Cause.BLOCK); // The block's sweep has yet to reach it.
        } else {
            takeAndNote(Cause.TRIGGER, market.rules().trigger(stop, market.nextSequence()));
        }
    }
}
