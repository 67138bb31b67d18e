package halyard.replication;

import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.StatusEncoder;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a replaced machine out, whatever a venue file says. Each site has a <i>seat</i> in the shard, and each machine
 * that takes it has a higher <i>tenancy</i>. All three store the highest that they have read or heard of, pass it on, and keep
 * no link to a lower one.
 *
 * <p>A replica says nothing to a tenant until that tenancy is on its disk, and a new tenant recovers only by hearing both
 * peers. So once it counts, no pair can form with the former one.
 */
public final class Tenancies {
    private final Site site;
    private final int shard;
    private final int own;
    private final StateFile state;
    private final Loop loop;
    private final int[] inFile = new int[Site.COUNT];
    private final boolean isNew;
    private volatile List<Integer> latest;

    Tenancies(Venue venue, Site site, int shard, StateFile state, Loop loop) {
        this.site = site;
        this.shard = shard;
        this.state = state;
        this.loop = loop;
        own = venue.tenancyOf(shard, site);
        isNew = own > state.tenancy(site.ordinal());
        latest = read();
        follow(venue);
    }

    /** As its venue file had it at the start. */
    public int own() {
        return own;
    }

    /** By site. Safe from any thread. */
    public List<Integer> latest() {
        return latest;
    }

    /** Whether its folder was last used by a former tenant, or by none. */
    boolean isNew() {
        return isNew;
    }

    boolean isFormer(Site whose, int tenancy) {
        return tenancy < state.tenancy(whose.ordinal());
    }

    boolean isFileOldFor(Site seat) {
        return isFormer(seat, inFile[seat.ordinal()]);
    }

    boolean hasLostSeat() {
        return isFormer(site, own);
    }

    boolean maySpeakTo(Site peer) {
        return state.isTenancyStored(peer.ordinal());
    }

    void follow(Venue venue) {
        for (Site each : Site.values()) {
            inFile[each.ordinal()] = venue.tenancyOf(shard, each);
            note(each, inFile[each.ordinal()]);
        }
    }

    void hear(StatusDecoder status) {
        for (int each = 0; each < Site.COUNT; each++) {
            note(Site.at(each), status.tenancies(each));
        }
    }

    void describe(StatusEncoder status) {
        status.tenancy(own);
        for (int each = 0; each < Site.COUNT; each++) {
            status.tenancies(each, state.tenancy(each));
        }
    }

    /** For operators, or an empty text. */
    String note() {
        if (hasLostSeat()) {
            return "replaced: it has tenancy " + own + ", and " + site + "'s seat has gone to tenancy "
                    + state.tenancy(site.ordinal())
                    + ". Stop it, or start it with the latest venue file if it is that tenant";
        }
        for (int each = 0; each < Site.COUNT; each++) {
            if (isFileOldFor(Site.at(each))) {
                return "its venue file is old, since " + Site.at(each) + " has been replaced. Give it the latest";
            }
        }
        return "";
    }

    private void note(Site whose, int tenancy) {
        if (state.noteTenancy(whose.ordinal(), tenancy)) {
            latest = read();
            loop.log("gives " + whose + "'s seat to tenancy " + tenancy);
        }
    }

    private List<Integer> read() {
        return Arrays.stream(Site.values())
                .map(each -> state.tenancy(each.ordinal()))
                .toList();
    }
}
