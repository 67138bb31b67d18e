package halyard.replication;

import halyard.orders.Site;
import halyard.replication.sbe.Role;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;

/** Puts into words why a replica is not serving. */
final class Obstacles {
    private Obstacles() {}

    static String describe(Standing self, Peer[] peers, Pledges pledges, long nowNs, long startNs, Timeouts timeouts) {
        String ofPledges = pledges.note(nowNs);
        if (!ofPledges.isEmpty()) {
            return ofPledges;
        }
        Peer missing = null;
        Peer present = null;
        for (Peer peer : peers) {
            if (peer.isUsable(nowNs, timeouts.unansweredNs())) {
                present = peer;
            } else {
                missing = peer;
            }
        }
        if (present == null) {
            return Peer.isStuck(peers[0].said) || Peer.isStuck(peers[1].said)
                    ? "hears no peer whose disk works"
                    : "hears neither peer";
        }
        String ofOlderEvents = noteOfOlderEvents(self, peers, missing);
        if (!ofOlderEvents.isEmpty()) {
            return ofOlderEvents;
        }
        if (missing == null ? self.life.isClaimed() : self.life.isBeingSettledWith(present)) {
            return "catching up";
        }
        if (pledges.voucher() == present || (pledges.vouchesFor(present) && !present.isSound())) {
            return "takes orders once " + (self.recovering ? self.site : present.site) + " has caught up by its pledge";
        }
        if (missing != null && isCatchingUpAfterOverride(self, present)) {
            return "resumed without " + missing.site + ", and takes orders once "
                    + (self.recovering ? self.site : present.site) + " has caught up";
        }
        if (missing != null && (self.recovering || !present.isSound())) {
            // An operator who resumed without a site that is running would give up its acks for nothing.
            if (present.said.hearsThirdRaw() != 0) {
                return "doesn't hear " + missing.site + ", though " + present.site + " does";
            }
            if (!missing.heard && nowNs - startNs < timeouts.deadLinkNs()) {
                return "has yet to hear " + missing.site;
            }
            String ofHealing = pledges.noteOfHealing(present, nowNs);
            if (!ofHealing.isEmpty()) {
                return ofHealing;
            }
            return "halted: a replica restarted without its witness while " + missing.site
                    + (Peer.isStuck(missing.said) ? "'s disk is stuck. " : " is away. ")
                    + remediesWithout(missing.site);
        }
        if (self.isVouchedForByOne(peers)) {
            return "halted: two folders are empty or damaged, or are copies that may be old. Bring back the disk that one of them last wrote, or run 'halyard resume --without SITE'"
                    + " naming one of the two, which loses any acked action that only those two had";
        }
        if (self.recovering) {
            return "catching up";
        }
        return self.role == Role.PRIMARY ? "waiting for a backup to confirm" : "has lost the primary";
    }

    static String remediesWithout(Site missing) {
        return "Bring " + missing + " back, or run 'halyard resume --without " + missing
                + "', which loses any acked action that neither of the other two disks still has";
    }

    /** Two replicas that are still fetching them can't lead, so all depends on the third. */
    private static String noteOfOlderEvents(Standing self, Peer[] peers, @Nullable Peer missing) {
        var fetching = EnumSet.noneOf(Site.class);
        boolean hasOneThatCanLead = !self.followsOnly && !self.recovering;
        if (self.followsOnly) {
            fetching.add(self.site);
        }
        for (Peer peer : peers) {
            if (peer != missing && peer.followsOnly()) {
                fetching.add(peer.site);
            } else if (peer != missing && peer.isSound()) {
                hasOneThatCanLead = true;
            }
        }
        if (fetching.size() != 2 || hasOneThatCanLead) {
            return "";
        }
        return "no serving replica in reach has the older events, so none can lead. Bring back "
                + EnumSet.complementOf(fetching).iterator().next() + " with the disk that has them";
    }

    private static boolean isCatchingUpAfterOverride(Standing self, Peer partner) {
        int forcedEpoch = self.journal.state().incarnation();
        return self.role == Role.PRIMARY
                ? self.epoch == forcedEpoch && !partner.isSound() && partner.said.waived() != Standing.NO_SITE
                : self.recovering && self.isOverriding() && partner.leads(forcedEpoch);
    }
}
