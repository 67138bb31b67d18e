package halyard.replication;

import halyard.journal.GivenPledge;
import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.StatusDecoder;
import halyard.shardprotocol.KeeperNonce;
import halyard.shardprotocol.sbe.Ruling;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ends this replica's pledge at its keeper, before it goes on without the holder: by an override, or with another folder in the
 * holder's seat. That holder may run on unaware, and would heal a life that is rolled back to before this.
 *
 * <p>The folder names the keeper, and only that one's answer or an operator's word will do. An override may also meet a
 * folder that has forgotten, so it asks every gateway of the site too.
 */
final class Recall {
    private final Standing self;
    private final StateFile state;
    private final KeeperLinks keepers;
    private List<String> gateways = List.of();
    /** Whether no keeper can seal any pledge given so far. */
    private boolean isDone;

    Recall(Standing self, KeeperLinks keepers, Venue venue) {
        this.self = self;
        this.keepers = keepers;
        state = self.journal.state();
        follow(venue);
    }

    void follow(Venue venue) {
        gateways = GatewayNode.namesIn(self.site, venue);
    }

    void onPledgeGiven() {
        isDone = false;
        keepers.endRecall();
    }

    /** Has the folder name a pledge that may heal this replica. */
    void store(long pledge, long keeper, long nowNs) {
        String gateway = isDone || state.pledge().id() == pledge ? null : keepers.nameOf(keeper, nowNs);
        if (gateway != null) {
            state.setPledge(new GivenPledge(pledge, keeper, gateway));
        }
    }

    /** The folder of a copy names what its original had out, and only an override lets it count with another such. */
    GivenPledge stored() {
        return state.isIncomplete() ? GivenPledge.NONE : state.pledge();
    }

    /** Whether a peer may be on another folder than the one that it last counted on, where a process may still be running. */
    boolean mayHaveMoved(Peer peer, StatusDecoder status) {
        return status.recovering() == Bool.YES
                && (status.incomplete() == Bool.YES || status.run() < state.latestRun(peer.site.ordinal()));
    }

    /** For a folder that can't name its pledge: whether a peer may be a new tenant that would count by this life's word. */
    boolean mayBeNewTenant(StatusDecoder peer) {
        return self.recovering
                && !state.isIncomplete()
                && peer.tenancy() > 0
                && peer.recovering() == Bool.YES
                && peer.incomplete() == Bool.YES;
    }

    /** Returns whether it is done. A venue file from before the tenant may lack the keeper's gateway. */
    boolean carryOutFor(Site seat, long nowNs) {
        GivenPledge pledge = stored();
        return finishIf(
                pledge.isNone()
                        ? isDone || (!self.tenancies.isFileOldFor(seat) && keepers.recallAll(gateways, nowNs))
                        : isBroken(pledge) && keepers.recall(pledge.keeper(), nowNs));
    }

    /** Whether the keeper has said that two lives have had the stored pledge sealed. */
    boolean isRefused() {
        return keepers.rulingOn(stored().id()) == Ruling.SEALED;
    }

    /** The end of a term takes back no seal, and of two lives that have one, either may be a namesake that runs on. */
    private boolean isBroken(GivenPledge pledge) {
        keepers.ask(pledge.keeper(), pledge.id(), Ruling.BROKEN, KeeperNonce.ANY_ONE_LIFE);
        return keepers.rulingOn(pledge.id()) == Ruling.BROKEN;
    }

    boolean carryOutFor(OverrideTerms terms, long nowNs) {
        GivenPledge pledge = stored();
        return finishIf(unreached(terms, nowNs).isEmpty()
                && keepers.recallAll(awaitedBy(terms), nowNs)
                && (pledge.isNone() || isStopped(pledge.gateway(), terms) || keepers.recall(pledge.keeper(), nowNs)));
    }

    /** The gateways that may have the keeper, and have no link. */
    List<String> unlinked(long nowNs) {
        return keepers.unreachedAmong(stored().isNone() ? gateways : List.of(stored().gateway()), nowNs);
    }

    /** The gateways that hold up a meeting with the holder's successor. */
    List<String> unreached(long nowNs) {
        return stored().isNone() ? unlinked(nowNs) : unreachedKeeper(nowNs).toList();
    }

    /** Those that hold up an override, unless the operator vouches for them. */
    List<String> unreachedByOverride(long nowNs) {
        return Stream.concat(keepers.unreachedAmong(gateways, nowNs).stream(), unreachedKeeper(nowNs))
                .distinct()
                .toList();
    }

    List<String> unreached(OverrideTerms terms, long nowNs) {
        return Stream.concat(keepers.unreachedAmong(awaitedBy(terms), nowNs).stream(), unreachedKeeper(nowNs))
                .filter(gateway -> !isStopped(gateway, terms))
                .distinct()
                .toList();
    }

    private Stream<String> unreachedKeeper(long nowNs) {
        return Stream.of(stored())
                .filter(pledge -> !pledge.isNone() && keepers.nameOf(pledge.keeper(), nowNs) == null)
                .map(GivenPledge::gateway);
    }

    private boolean finishIf(boolean isAnswered) {
        if (isAnswered) {
            isDone = true;
            state.setPledge(GivenPledge.NONE);
        }
        return isAnswered;
    }

    /** Either venue file may be the older. */
    private Set<String> awaitedBy(OverrideTerms terms) {
        var awaited = new HashSet<>(gateways);
        awaited.addAll(terms.gateways());
        awaited.removeIf(gateway -> isStopped(gateway, terms));
        return awaited;
    }

    private boolean isStopped(String gateway, OverrideTerms terms) {
        return terms.stoppedGateways().contains(gateway)
                || terms.stoppedGateways().contains(GatewayNode.anyIn(self.site));
    }
}
