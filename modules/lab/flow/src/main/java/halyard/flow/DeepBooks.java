package halyard.flow;

import java.util.SplittableRandom;

/** Until the storm, rests orders that stay. */
final class DeepBooks implements Overlay {
    private static final double SHARE = 0.4;

    private final long untilMicros;
    private final SplittableRandom random;
    private final FarOrders orders;

    DeepBooks(Profile whole, Profile own, SplittableRandom random) {
        untilMicros = whole.storm().fromMicros();
        this.random = random;
        orders = new FarOrders(whole, own.ofPart(-1), random.split());
    }

    @Override
    public boolean takes(FlowRow row) {
        if (row.timeMicros >= untilMicros || random.nextDouble() >= SHARE) {
            return false;
        }
        orders.next(row);
        return true;
    }
}
