package halyard.engine.sequencer;

import halyard.engine.Replies;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The connections that one gateway core has named to this replica. One message renews them all. */
final class Lease {
    /** One connection at that core. */
    static final class Member {
        final Lease lease;
        final long connection;
        final int session;

        long generation;
        /** The grace period that it wants, or 0. */
        int graceMs;
        /** Whether it keeps the session's guard from running out, as long as its lease is live. */
        boolean isResponsive;

        /** Another connection of the session, at any core. */
        @Nullable
        Member next;

        Member(Lease lease, long connection, int session) {
            this.lease = lease;
            this.connection = connection;
            this.session = session;
        }

        boolean isPresent() {
            return isResponsive && lease.isLive;
        }
    }

    final Replies replies;
    final TransitClock clock;
    /** By connection. */
    final Long2ObjectHashMap<Member> members = new Long2ObjectHashMap<>();

    boolean isLive;
    /** On the clock of the {@link Guards}. */
    long renewedNs;

    /** What it has said was still true then, by this replica's loop. */
    long vouchedNs = Long.MIN_VALUE;

    Lease(Replies replies, TransitClock clock) {
        this.replies = replies;
        this.clock = clock;
    }
}
