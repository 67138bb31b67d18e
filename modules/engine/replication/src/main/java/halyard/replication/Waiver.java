package halyard.replication;

import halyard.orders.Site;
import halyard.replication.sbe.Role;
import halyard.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** An operator's leave to go on without a site. Unless it begins an era, it ends with time or that site's return. */
final class Waiver {
    /** So that a 'halyard resume' which was killed or cut off, and couldn't withdraw it, can't take effect much later. */
    private static final long LIFE_NS = 12_000_000_000L;

    private final Standing self;
    private final Pledges pledges;
    private final Timeouts timeouts;
    private final Loop loop;
    private long endsNs;
    /** Accepted, but not granted until the {@link Recall} is done. */
    private @Nullable OverrideTerms waiting;

    Waiver(Standing self, Pledges pledges, Timeouts timeouts, Loop loop) {
        this.self = self;
        this.pledges = pledges;
        this.timeouts = timeouts;
        this.loop = loop;
    }

    void accept(OverrideTerms terms, long nowNs) {
        waiting = terms;
        endsNs = nowNs + LIFE_NS;
        grantOnceRecalled(false, nowNs);
    }

    boolean awaitsRecall() {
        return waiting != null;
    }

    void grantOnceRecalled(boolean hasPrimary, long nowNs) {
        OverrideTerms terms = waiting;
        if (terms == null || hasPrimary || nowNs >= endsNs) {
            waiting = null;
        } else if (pledges.recallFor(terms, nowNs)) {
            waiting = null;
            grant(terms.missing(), terms.leastEra(), terms.barsOrders());
        }
    }

    private void grant(Site missing, int leastEra, boolean barsOrders) {
        self.life.giveUpClaim();
        self.waiverUsed = false;
        self.waived = missing.ordinal();
        self.leastEra = leastEra;
        self.waiverBarsOrders = barsOrders;
        self.promisedBeforeWaiver = self.promised();
        if (self.role != Role.BACKUP) {
            self.standDown(); // Even a campaign under way is for an epoch of the old era.
        }
        loop.log("may go on without " + missing + ", by an operator's command");
    }

    void withdraw() {
        waiting = null;
        if (self.hasUnusedWaiver()) {
            end("the operator's command has given up");
        }
    }

    void review(Peer missing, long nowNs) {
        boolean isBack = missing.heardWithin(nowNs, timeouts.takeoverNs()) && !missing.isIncomplete();
        if (isBack || nowNs >= endsNs) {
            end(isBack ? "it is back" : "the time is up");
        }
    }

    private void end(String why) {
        loop.log("may no longer go on without " + Site.at(self.waived) + ": " + why);
        self.waived = Standing.NO_SITE;
    }
}
