package halyard.engine.sequencer;

import halyard.orders.Setting;
import halyard.shardprotocol.PresenceEntry;
import java.util.List;

/** Takes the gateways' word on which sessions have come and gone, for the {@link Guards} and the {@link Fences}. */
final class Leases {
    private final Sequencer sequencer;
    private final Admission admission;
    private final Members members;
    private final Guards guards;

    Leases(Sequencer sequencer, Admission admission) {
        this.sequencer = sequencer;
        this.admission = admission;
        members = sequencer.members();
        guards = sequencer.guards();
    }

    void renew(Lease lease, List<PresenceEntry> changes, long fencesSeen, long nowNs) {
        for (PresenceEntry change : changes) {
            Lease.Member member = members.findOrAdd(lease, change.session());
            guards.setGrace(member, change.graceMs(), nowNs);
            if (change.kind() == PresenceEntry.Kind.GONE) {
                remove(member, nowNs);
                continue;
            }
            admission.fences().onArrival(member, change.logonNs());
            member.generation = change.generation();
            if (!sequencer.generations().dismisses(member)
                    && member.graceMs != 0
                    && member.graceMs != guards.graceOf(member.session)) {
                arm(
                        member,
                        change.kind() == PresenceEntry.Kind.ARMS
                                && !member.hasMissedFence(fencesSeen, member.generation));
            }
        }
        guards.renew(lease, nowNs);
    }

    /** For a link that has ended, and before a core names all its sessions anew. */
    void end(Lease lease, long nowNs) {
        List.copyOf(lease.members.values()).forEach(member -> remove(member, nowNs));
        guards.end(lease);
    }

    private void remove(Lease.Member member, long nowNs) {
        guards.setGrace(member, 0, nowNs);
        members.remove(member);
    }

    private void arm(Lease.Member member, boolean mayArm) {
        if (mayArm && admission.isOpen() && sequencer.isReadyIn(admission.epoch()) && sequencer.hasRoom(true)) {
            sequencer.append(new Setting.Guard(member.session, member.graceMs));
        } else {
            member.lease.replies.unguarded(member.session);
        }
    }
}
