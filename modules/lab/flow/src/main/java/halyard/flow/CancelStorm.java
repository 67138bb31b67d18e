package halyard.flow;

import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Rests orders until the storm, and then cancels them. It doesn't keep them, but makes them again from the same seed. If
 * there was no time to rest enough, it cancels them more than once.
 */
final class CancelStorm implements Overlay {
    /** With the cancels among the trading rows, that makes nine in ten. */
    private static final double SHARE_IN_STORM = 0.825;

    private static final double MAX_SHARE_BEFORE = 0.6;

    private final Profile.Storm storm;
    private final Traders traders;
    private final SplittableRandom random;
    private final Supplier<FarOrders> orders;
    private final FarOrders resting;
    private final double shareBefore;
    private FarOrders cancelling;
    private long rested;
    private long cancelled;

    CancelStorm(Profile whole, Profile own, Traders traders, SplittableRandom random) {
        storm = whole.storm();
        this.traders = traders;
        this.random = random;
        long seed = random.nextLong();
        Profile named = own.ofPart(-1);
        orders = () -> new FarOrders(whole, named, new SplittableRandom(seed));
        resting = orders.get();
        cancelling = orders.get();
        shareBefore = Math.min(MAX_SHARE_BEFORE, SHARE_IN_STORM * storm.rows() / Math.max(1, storm.rowsBefore()));
    }

    @Override
    public boolean takes(FlowRow row) {
        if (row.timeMicros < storm.fromMicros()) {
            if (random.nextDouble() >= shareBefore) {
                return false;
            }
            rested++;
            resting.next(row);
            return true;
        }
        // The few orders that are left over go right after the storm.
        boolean due = row.timeMicros < storm.toMicros() ? rested > 0 : cancelled < rested;
        if (!due || random.nextDouble() >= SHARE_IN_STORM) {
            return false;
        }
        cancel(row);
        return true;
    }

    private void cancel(FlowRow row) {
        cancelling.next(row);
        if (++cancelled % rested == 0) {
            cancelling = orders.get();
        }
        traders.cancel(row);
    }
}
