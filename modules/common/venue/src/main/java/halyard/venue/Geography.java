package halyard.venue;

import halyard.orders.Site;
import java.util.List;

/**
 * Which two sites are near each other. It affects only speed, so nodes may disagree during a rolling restart. Comments
 * elsewhere call the far one West, as it is by default.
 */
public record Geography(Site far) {
    public static final Geography DEFAULT = new Geography(Site.WEST);

    public boolean isFar(Site site) {
        return site == far;
    }

    /** The homes of the even shards and of the odd ones. West stands in for the one that is far, so the other keeps its own. */
    public List<Site> near() {
        return List.of(swapped(Site.NORTH), swapped(Site.SOUTH));
    }

    public Site nearestTo(Site site) {
        return swapped(swapped(site).nearest());
    }

    public Site furthestFrom(Site site) {
        return isFar(site) ? swapped(Site.NORTH) : far;
    }

    private Site swapped(Site site) {
        return site == Site.WEST ? far : site == far ? Site.WEST : site;
    }
}
