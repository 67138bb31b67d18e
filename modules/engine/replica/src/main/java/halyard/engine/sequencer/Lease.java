package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.orders.Generation;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The sessions that one gateway core has named to this replica. One message renews them all. */
final class Lease {
    /** One session at that core. */
    static final class Member {
        final Lease lease;
        final int session;

        /** 0 unless it keeps the session's guard from running out. */
        int graceMs;
        /** On the gateway's clock. */
        long logonNs;

        Program program = Program.NONE;
        /** Numbers the logons as this replica hears of them. */
        long arrival;

        // For Fences: the last that it was told, and the numbers of the last that another core raised.
        Fences.@Nullable Fence lastFence;
        long rivalFence;
        long rivalFenceWithoutGeneration;

        /** The same session at another core. */
        @Nullable
        Member next;

        Member(Lease lease, int session) {
            this.lease = lease;
            this.session = session;
        }

        /** Two connections that both have a generation need no fence. */
        boolean hasMissedFence(long fencesSeen, long ofGeneration) {
            return fencesSeen < (ofGeneration == Generation.NONE ? rivalFence : rivalFenceWithoutGeneration);
        }

        boolean isLaterThan(Member other) {
            long generation = program.generation();
            long otherGeneration = other.program.generation();
            boolean areNumbered = generation != Generation.NONE && otherGeneration != Generation.NONE;
            return (areNumbered && generation != otherGeneration)
                    ? generation > otherGeneration
                    : arrival > other.arrival;
        }

        boolean isPresent() {
            return graceMs != 0 && lease.isLive;
        }
    }

    final Replies replies;
    final TransitClock clock;
    final Int2ObjectHashMap<Member> members = new Int2ObjectHashMap<>();

    /** The same on each of the core's links. */
    final long dialer;

    boolean isLive;
    /** On the clock of the {@link Guards}. */
    long renewedNs;

    /** What it has said was still true then, by this replica's loop. */
    long vouchedNs = Long.MIN_VALUE;

    /** Numbers the fences that it is told. */
    long fencesTold;
    /** The greatest of its members'. */
    long rivalFence;

    Lease(long dialer, Replies replies, TransitClock clock) {
        this.dialer = dialer;
        this.replies = replies;
        this.clock = clock;
    }
}
