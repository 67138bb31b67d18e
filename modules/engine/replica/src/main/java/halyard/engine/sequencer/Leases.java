package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.Generation;
import halyard.orders.SessionValue;
import halyard.orders.Setting;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.sbe.PresenceDecoder;
import java.util.List;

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
    void renew(Lease lease, List<PresenceEntry> changes, long fencesSeen, long sendersNs, long nowNs) {
        long asOfNs = sendersNs == PresenceDecoder.asOfNsNullValue()
                ? nowNs
                : Math.max(nowNs - OLDEST_NEWS_NS, Math.min(nowNs, lease.clock.mostAt(sendersNs)));
        lease.vouchedNs = Math.max(lease.vouchedNs, asOfNs);

        for (PresenceEntry change : changes) {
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
            if (!sequencer.generations().knowsRankOf(member.session, change.generation())) {
                var rank = SessionValue.rank(member.session, Generation.rankOf(change.generation()));
                append(member, new Control.SetSessionValues(List.of(rank)), true);
            }
            if (!sequencer.generations().dismisses(member)
                    && member.graceMs != 0
                    && member.graceMs != guards.graceOf(member.session)) {
                append(
                        member,
                        new Setting.Guard(member.session, member.graceMs),
                        change.kind() == PresenceEntry.Kind.ARMS
                                && !member.hasMissedFence(fencesSeen, change.generation())
                                && !yieldsGuard(member));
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

    private void remove(Lease.Member member, long leftNs) {
        guards.setGrace(member, 0, leftNs);
        members.remove(member);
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

    /** Or else the gateway is told to name the session again. */
    private void append(Lease.Member member, Control control, boolean isAllowed) {
        if (isAllowed && admission.isOpen() && sequencer.isReadyIn(admission.epoch()) && sequencer.hasRoom(true)) {
            sequencer.append(control);
        } else {
            member.lease.replies.unguarded(member.session);
        }
    }
}
