package halyard.engine.sequencer;

import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the leases that have a session. There is seldom more than one. */
final class Members {
    private final Int2ObjectHashMap<Lease.Member> firstBySession = new Int2ObjectHashMap<>();

    Lease.@Nullable Member firstOf(int session) {
        return firstBySession.get(session);
    }

    Lease.Member findOrAdd(Lease lease, int session) {
        Lease.Member member = lease.members.get(session);
        if (member == null) {
            member = new Lease.Member(lease, session);
            lease.members.put(session, member);
            member.next = firstBySession.put(session, member);
        }
        return member;
    }

    void remove(Lease.Member member) {
        member.lease.members.remove(member.session);
        for (Lease.Member each = firstOf(member.session); each != null; each = each.next) {
            if (member.equals(each.next)) {
                each.next = member.next;
                return;
            }
        }
        if (member.next == null) {
            firstBySession.remove(member.session);
        } else {
            firstBySession.put(member.session, member.next);
        }
    }
}
