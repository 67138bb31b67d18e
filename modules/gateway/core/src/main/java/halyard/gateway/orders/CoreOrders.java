package halyard.gateway.orders;

import halyard.gateway.base.Context;

/** What the orders of all of one core's shards share. */
public final class CoreOrders {
    final RateLimits rates;
    final Repeats repeats;

    public CoreOrders(Context context) {
        rates = new RateLimits(context.loop(), context.limits().shared);
        repeats = new Repeats(context.clock());
    }

    /** Ends a turn, and returns how long it can wait for the next. */
    public long work() {
        return repeats.work();
    }

    /** A shard's attempts have been dropped, and will never end. No session is open. */
    public void onAttemptsDropped() {
        rates.forgetLoans();
    }

    /** For a core that starts anew. */
    public void clear() {
        repeats.clear();
    }
}
