package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.orders.ActionKind;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * On the primary: keeps what a session sent on an earlier connection from being sequenced behind a later one's actions. A
 * connection's first attempt in an epoch raises its session's fence, and the gateways that have the session are told. What
 * they sent for it before they heard is refused. Whether to send more is their decision, since only they see the connection.
 */
final class Fences {
    record Fence(int epoch, long connection, boolean hasGeneration, long dialer, long raisedNs) {}

    private final Members members;
    private final Int2ObjectHashMap<Fence> bySession = new Int2ObjectHashMap<>();
    private int epoch;
    private long openedNs;
    private long inheritedNs;

    Fences(Members members) {
        this.members = members;
    }

    /** The last that took attempts here, or 0. */
    int epoch() {
        return epoch;
    }

    /** All that earlier epochs sequenced was in this journal by {@code inheritedByNs}. */
    void open(int openEpoch, long inheritedByNs, long nowNs) {
        if (openEpoch > epoch) {
            epoch = openEpoch;
            openedNs = nowNs;
            inheritedNs = inheritedByNs;
            bySession.clear();
        }
    }

    /** For an attempt that has just come in the open epoch. It may raise the fence. */
    boolean admits(Attempt attempt, long nowNs) {
        int session = attempt.action.session;
        if (attempt.action.kind == ActionKind.CANCEL || attempt.isShared || SessionKey.number(session) == 0) {
            return true;
        }
        if (hasMissed(attempt)) {
            return false;
        }
        Fence last = attempt.connection == 0 ? null : bySession.get(session);
        if (attempt.connection != 0 && (last == null || last.connection != attempt.connection)) {
            var fence = new Fence(
                    epoch, attempt.connection, attempt.generation != Generation.NONE, attempt.lease().dialer, nowNs);
            bySession.put(session, fence);
            for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
                tell(member, fence);
            }
        }
        return true;
    }

    /** Tells of a fence that may have been raised since the logon, while the news of that was on its way. */
    void onArrival(Lease.Member member, long logonNs) {
        Fence fence = bySession.get(member.session);
        if (fence != null
                && (logonNs != member.logonNs || !fence.equals(member.lastFence))
                && member.lease.clock.sendersMostAt(fence.raisedNs) >= logonNs) {
            tell(member, fence);
        }
        member.logonNs = logonNs;
    }

    /** {@code position} is the last that has been matched. */
    void tellEpoch(Replies replies, long position, long nowNs) {
        replies.fencesTold(nowNs - inheritedNs, nowNs - openedNs, position);
    }

    /** Whether a gateway spoke for a session without knowing that it has gone on elsewhere. */
    private static boolean hasMissed(Attempt attempt) {
        Lease lease = attempt.lease();
        Lease.Member member = attempt.fencesSeen >= lease.rivalFence ? null : lease.members.get(attempt.action.session);
        return member != null && member.hasMissedFence(attempt.fencesSeen, attempt.generation);
    }

    private static void tell(Lease.Member member, Fence fence) {
        Lease lease = member.lease;
        long number = ++lease.fencesTold;
        member.lastFence = fence;
        if (fence.dialer != lease.dialer) {
            member.rivalFence = number;
            member.rivalFenceWithoutGeneration = fence.hasGeneration ? member.rivalFenceWithoutGeneration : number;
            lease.rivalFence = number;
        }
        lease.replies.fence(
                fence.epoch,
                member.session,
                number,
                fence.connection,
                fence.hasGeneration,
                lease.clock.sendersMostAt(fence.raisedNs));
    }
}
