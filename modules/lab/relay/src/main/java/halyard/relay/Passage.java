package halyard.relay;

import halyard.orders.Site;

/** Whether one route's bytes get across the link, and since when. */
final class Passage {
    private final Route route;
    private final Lane lane;
    private final boolean[] blocked = new boolean[Site.COUNT];
    private final long[] healedNs = new long[Site.COUNT];

    Passage(Route route, Lane lane) {
        this.route = route;
        this.lane = lane;
    }

    Route route() {
        return route;
    }

    /** Returns whether that lifts a block on what the site sends. */
    boolean impose(LinkConditions conditions, Site from) {
        boolean wasBlocked = blocked[from.ordinal()];
        blocked[from.ordinal()] = conditions.blocks(route, from);
        boolean healed = wasBlocked && !blocked[from.ordinal()];
        if (healed) {
            healedNs[from.ordinal()] = lane.loop().nanoTime();
        }
        return healed;
    }

    /** When something that {@code from} sent to arrive at {@code dueNs} does arrive. After a heal it crosses afresh. */
    long arrivalNs(Site from, long dueNs) {
        long healNs = healedNs[from.ordinal()];
        return blocked[from.ordinal()] ? Lane.NEVER : Math.max(dueNs, healNs == 0 ? 0 : healNs + lane.oneWayNs());
    }
}
