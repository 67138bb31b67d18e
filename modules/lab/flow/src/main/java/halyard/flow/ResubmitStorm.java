package halyard.flow;

import halyard.orders.Site;
import java.util.SplittableRandom;

/** In the storm, sends earlier rows again at another site: mostly recent ones, and some from any time before it. */
final class ResubmitStorm implements Overlay {
    private static final double SHARE_IN_STORM = 0.6;
    private static final double OLD_SHARE = 0.2;
    private static final int RECENT_ROWS = 1 << 17;

    private final Profile.Storm storm;
    private final SplittableRandom random;
    private final PastRows recent;
    private final PastRows old;

    ResubmitStorm(Profile whole, int parts, SplittableRandom random) {
        storm = whole.storm();
        this.random = random;
        // At a low rate, recent still means the last third of a second.
        recent = PastRows.latest(Math.min(RECENT_ROWS, whole.peak().rate() / 3) / parts + 1);
        old = PastRows.sampleBefore(storm, parts);
    }

    @Override
    public boolean takes(FlowRow row) {
        if (!storm.includes(row) || old.isEmpty() || random.nextDouble() >= SHARE_IN_STORM) {
            return false;
        }
        (random.nextDouble() < OLD_SHARE ? old : recent).draw(random, row.action);
        row.site = Traders.siteOf(row.action.account) == Site.NORTH ? Site.SOUTH : Site.NORTH;
        row.resubmission = true;
        return true;
    }

    @Override
    public void onTrading(FlowRow row) {
        if (row.timeMicros < storm.toMicros()) {
            recent.add(row.action);
        }
        if (row.timeMicros < storm.fromMicros()) {
            old.add(row.action);
        }
    }
}
