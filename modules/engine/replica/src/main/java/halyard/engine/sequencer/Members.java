package halyard.engine.sequencer;

import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds a session's connections, at any gateway. There is seldom more than one. */
final class Members {
    private final Int2ObjectHashMap<Lease.Member> firstBySession = new Int2ObjectHashMap<>();

    Lease.@Nullable Member firstOf(int session) {
        return firstBySession.get(session);
    }

    Lease.Member findOrAdd(Lease lease, long connection, int session) {
        Lease.Member member = lease.members.get(connection);
        if (member == null) {
            member = new Lease.Member(lease, connection, session);
            lease.members.put(connection, member);
            member.next = firstBySession.put(session, member);
        }
        return member;
    }

    void remove(Lease.Member member) {
        member.lease.members.remove(member.connection);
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
