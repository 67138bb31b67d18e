package halyard.flow;

import java.util.SplittableRandom;

/** Nothing but {@link FarOrders}. */
final class FillFlow implements FlowSource {
    private final Pacer pacer;
    private final FarOrders orders;
    private long line = 1;

    FillFlow(Profile profile) {
        var random = new SplittableRandom(profile.seed());
        pacer = new Pacer(profile.phases(), profile.even(), random.split());
        orders = new FarOrders(profile, profile, random);
    }

    @Override
    public boolean next(FlowRow row) {
        if (!pacer.next(row)) {
            return false;
        }
        row.line = ++line;
        row.resubmission = false;
        orders.next(row);
        return true;
    }
}
