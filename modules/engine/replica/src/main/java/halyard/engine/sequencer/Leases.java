package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.SessionKey;
import halyard.orders.SessionValue;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.sbe.PresenceDecoder;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Takes the gateways' word on which sessions have come and gone, for the {@link Guards} and the {@link Fences}. */
final class Leases {
    /** Longer than any grace period. */
    private static final long OLDEST_NEWS_NS = 4_000_000_000_000L;

    private final Sequencer sequencer;
    private final Admission admission;
    private final Members members;
    private final Guards guards;
    private long arrivals;

    Leases(Sequencer sequencer, Admission admission) {
        this.sequencer = sequencer;
        this.admission = admission;
        members = sequencer.members();
        guards = sequencer.guards();
    }

    /** {@code sendersNs} is the message's {@code asOfNs}, which release 0.3.0 leaves out. */
    void renew(
            Lease lease,
            List<PresenceEntry> changes,
            IntPredicate knowsAccessOf,
            long fencesSeen,
            long sendersNs,
            long nowNs) {
        long asOfNs = sendersNs == PresenceDecoder.asOfNsNullValue() ? nowNs : noLaterThan(lease, sendersNs, nowNs);
        lease.vouchedNs = Math.max(lease.vouchedNs, asOfNs);

        for (PresenceEntry change : changes) {
            if (change.kind() == PresenceEntry.Kind.LEFT) {
                guards.onDeparture(lease, change.session(), noLaterThan(lease, change.leftNs(), nowNs));
                continue;
            }
            boolean hasAccess = knowsAccessOf.test(SessionKey.firm(change.session()));
            if (change.kind() == PresenceEntry.Kind.ASKED) {
                onLeftRequest(lease, change, hasAccess, nowNs);
                continue;
            }
            Lease.Member member = members.findOrAdd(lease, change.session());
            guards.setGrace(member, change.graceMs(), asOfNs);
            if (change.kind() == PresenceEntry.Kind.GONE) {
                remove(member, asOfNs);
                continue;
            }
            if (member.arrival == 0 || member.logonNs != change.logonNs()) {
                member.arrival = ++arrivals;
            }
            admission.fences().onArrival(member, change.logonNs());
            member.program = new Program(change.generation(), change.start(), lease.clock);
            sequencer.generations().onArrival(member);
            List<SessionValue> news = sequencer.generations().newsOf(member);
            if (!news.isEmpty() && mayAppend(lease, member.session, true)) {
                sequencer.append(new Control.SetSessionValues(news));
            }
            if (!sequencer.generations().dismisses(member) && member.graceMs != 0) {
                boolean arms = hasAccess
                        && change.kind() == PresenceEntry.Kind.ARMS
                        && !member.hasMissedFence(fencesSeen, change.generation());
                onRequest(member, change.dates(), arms, asOfNs);
            }
        }
        guards.renew(lease, nowNs);
    }

    /** For a link that has ended, and before a core names all its sessions anew. */
    void end(Lease lease, long nowNs) {
        long leftNs = Math.min(nowNs, lease.vouchedNs + Guards.RENEWAL_NS);
        List.copyOf(lease.members.values()).forEach(member -> remove(member, leftNs));
        guards.end(lease);
    }

    /** A time of the gateway's was this or earlier here, since no message takes less than no time. */
    private static long noLaterThan(Lease lease, long sendersNs, long nowNs) {
        return Math.max(nowNs - OLDEST_NEWS_NS, Math.min(nowNs, lease.clock.mostAt(sendersNs)));
    }

    private void remove(Lease.Member member, long leftNs) {
        guards.setGrace(member, 0, leftNs);
        members.remove(member);
    }

    /** An open connection brings back a guard that is off. To replace another's period, it must have been heard from since. */
    private void onRequest(Lease.Member member, PresenceEntry.@Nullable Dates dates, boolean arms, long asOfNs) {
        int session = member.session;
        TransitClock clock = member.lease.clock;
        long decidedNs = sequencer.guardDecidedNs(session);
        if (member.graceMs != guards.graceOf(session)) {
            long heardNs = dates == null ? asOfNs : likelyAt(clock, dates.heardNs(), asOfNs);
            boolean isLatest = (guards.graceOf(session) == 0 ? asOfNs : heardNs) >= decidedNs && !yieldsGuard(member);
            if (mayAppend(member.lease, session, arms && isLatest)) {
                sequencer.appendGuard(session, member.graceMs, heardNs);
            }
        } else if (dates != null) {
            long askedNs = likelyAt(clock, dates.askedNs(), asOfNs);
            if (askedNs > decidedNs && mayAppend(member.lease, session, arms)) {
                sequencer.appendGuard(session, member.graceMs, askedNs);
            }
        }
    }

    private void onLeftRequest(Lease lease, PresenceEntry request, boolean hasAccess, long nowNs) {
        int session = request.session();
        PresenceEntry.Dates dates = Objects.requireNonNull(request.dates());
        long askedNs = Math.min(nowNs, lease.clock.likelyAt(dates.askedNs()));
        var program = new Program(request.generation(), request.start(), lease.clock);
        if (mayAppend(lease, session, hasAccess && askedNs != Long.MIN_VALUE)
                && !sequencer.generations().isPassed(session, program)) {
            if (askedNs > sequencer.guardDecidedNs(session)) {
                sequencer.appendGuard(session, request.graceMs(), askedNs);
            }
            guards.wasPresentUntil(session, Math.min(nowNs, lease.clock.mostAt(dates.heardNs())));
        }
    }

    private static long likelyAt(TransitClock clock, long sendersNs, long latestNs) {
        long ownNs = clock.likelyAt(sendersNs);
        return ownNs == Long.MIN_VALUE ? latestNs : Math.min(ownNs, latestNs);
    }

    /** Two open connections with different periods would otherwise replace each other's for ever. */
    private boolean yieldsGuard(Lease.Member member) {
        for (Lease.Member other = members.firstOf(member.session); other != null; other = other.next) {
            if (other.isPresent() && other.graceMs == guards.graceOf(member.session) && other.isLaterThan(member)) {
                return true;
            }
        }
        return false;
    }

    /** If not, the gateway is told to name the session again. */
    private boolean mayAppend(Lease lease, int session, boolean isAllowed) {
        if (isAllowed && admission.isOpen() && sequencer.isReadyIn(admission.epoch()) && sequencer.hasRoom(true)) {
            return true;
        }
        lease.replies.unguarded(session);
        return false;
    }
}
