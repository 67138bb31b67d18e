package halyard.flow;

import halyard.orders.ActionKind;
import java.util.SplittableRandom;

/** In the storm, cancels trading orders from any time before it. Nearly all of them have long ended. */
final class LateCancels implements Overlay {
    private static final double SHARE_IN_STORM = 0.3;

    private final Profile.Storm storm;
    private final Traders traders;
    private final SplittableRandom random;
    private final PastRows orders;

    LateCancels(Profile whole, int parts, Traders traders, SplittableRandom random) {
        storm = whole.storm();
        this.traders = traders;
        this.random = random;
        orders = PastRows.sampleBefore(storm, parts);
    }

    @Override
    public boolean takes(FlowRow row) {
        if (!storm.includes(row) || orders.isEmpty() || random.nextDouble() >= SHARE_IN_STORM) {
            return false;
        }
        orders.draw(random, row.action);
        traders.cancel(row);
        return true;
    }

    @Override
    public void onTrading(FlowRow row) {
        if (row.timeMicros < storm.fromMicros() && row.action.kind == ActionKind.NEW) {
            orders.add(row.action);
        }
    }
}
