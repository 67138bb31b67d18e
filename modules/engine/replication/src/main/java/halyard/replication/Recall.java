package halyard.replication;

import halyard.orders.Site;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.StatusDecoder;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has the site's keepers forget this replica's pledges before it goes on without their holder: by an override, or with a new
 * tenant in the holder's seat. That holder may run on unaware, and would heal a life that is rolled back to before this. Only
 * the keeper can prevent that, and a later life doesn't know which gateway it was, so all are asked.
 */
final class Recall {
    private final Standing self;
    private final KeeperLinks keepers;
    private List<String> gateways = List.of();
    /** Whether no keeper can seal any pledge given so far. */
    private boolean isDone;

    Recall(Standing self, KeeperLinks keepers, Venue venue) {
        this.self = self;
        this.keepers = keepers;
        follow(venue);
    }

    void follow(Venue venue) {
        gateways = GatewayNode.namesIn(self.site, venue);
    }

    void onPledgeGiven() {
        isDone = false;
        keepers.endRecall();
    }

    /**
     * Whether a peer may be a new tenant that would count by this life's word, though an earlier life is pledged to the former
     * one. If both folders are incomplete, only an override lets it count.
     */
    boolean isNeededToMeet(StatusDecoder peer) {
        return self.recovering
                && !self.journal.state().isIncomplete()
                && peer.tenancy() > 0
                && peer.recovering() == Bool.YES
                && peer.incomplete() == Bool.YES;
    }

    /** Returns whether it is done. A venue file from before the tenant may lack the keeper's gateway. */
    boolean carryOutFor(Site tenant, long nowNs) {
        isDone = isDone || (!self.tenancies.isFileOldFor(tenant) && keepers.recall(gateways, nowNs));
        return isDone;
    }

    boolean carryOutFor(OverrideTerms terms, long nowNs) {
        boolean isAnswered = keepers.recall(awaitedBy(terms), nowNs);
        isDone |= isAnswered;
        return isAnswered;
    }

    /** The gateways that hold it up. */
    List<String> unreached(long nowNs) {
        return keepers.unreachedAmong(gateways, nowNs);
    }

    List<String> unreached(OverrideTerms terms, long nowNs) {
        return keepers.unreachedAmong(awaitedBy(terms), nowNs);
    }

    /** Either venue file may be the older. */
    private Set<String> awaitedBy(OverrideTerms terms) {
        var awaited = new HashSet<>(gateways);
        awaited.addAll(terms.gateways());
        terms.stoppedGateways().forEach(awaited::remove);
        return awaited;
    }
}
