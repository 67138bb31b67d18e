package halyard.replication;

import halyard.runtime.Loop;
import halyard.shardprotocol.StampTimeline;

/**
 * The time of day as two sites have it, so that one machine's wrong clock changes nothing. While no two agree, it runs
 * on from when they last did. It waits for nobody.
 */
public final class AgreedClock {
    /** Above a status's trip from West. */
    private static final long AGREE_MICROS = 100_000;

    /** Statuses that were held up look like clocks that are behind, but not for long. */
    private static final long SETBACK_PATIENCE_NS = 2_000_000_000;

    /** Stamps that are further ahead than this end their epoch. */
    private static final long MAX_BEHIND_STAMPS_MICROS = 1_000_000;

    private final Loop loop;
    private final Peer[] peers;

    /** The time of day less the monotonic clock, as is every offset here. */
    private volatile long offsetMicros;

    private boolean wasAgreed;
    /** Its own clock alone is no reason to leave a time that was chosen from two. */
    private boolean wasCompared;

    private long peersBehindSinceNs = Long.MAX_VALUE;

    AgreedClock(Loop loop, Peer[] peers) {
        this.loop = loop;
        this.peers = peers;
        offsetMicros = ownOffset();
    }

    /** For any thread of the process. */
    public long microsAt(long nowNs) {
        return offsetMicros + nowNs / 1000;
    }

    /** What peers are told, so that each machine has one vote. */
    long ownMicros() {
        return loop.wallMicros();
    }

    void compare(long nowNs, StampTimeline stamps) {
        long own = ownOffset();
        Peer first = peers[0];
        Peer second = peers[1];
        long behindSinceNs = Math.min(peersBehindSinceNs, nowNs);
        peersBehindSinceNs = Long.MAX_VALUE;
        boolean hearsAPeer = first.tellsTime() || second.tellsTime();
        boolean isOwnShared = agrees(first, own) || agrees(second, own);
        if (isOwnShared || (first.tellsTime() && agrees(second, first.clockOffsetMicros()))) {
            long shared = isOwnShared ? own : Math.max(first.clockOffsetMicros(), second.clockOffsetMicros());
            boolean isSetback = wasAgreed && shared < offsetMicros - AGREE_MICROS;
            boolean isProven = wasSetBackTo(first, own, nowNs) || wasSetBackTo(second, own, nowNs);
            if (isSetback && !isProven && nowNs - behindSinceNs < SETBACK_PATIENCE_NS) {
                peersBehindSinceNs = behindSinceNs;
            } else {
                wasAgreed = true;
                offsetMicros = shared;
            }
        } else if (!wasAgreed && (hearsAPeer || !wasCompared)) {
            wasCompared = hearsAPeer;
            long reached = stamps.reachedBy(nowNs).micros() - nowNs / 1000;
            offsetMicros = likelier(first, likelier(second, own, reached), reached);
        }
    }

    private long ownOffset() {
        return loop.wallMicros() - loop.nanoTime() / 1000;
    }

    private static boolean agrees(Peer peer, long offset) {
        return peer.tellsTime() && Math.abs(peer.clockOffsetMicros() - offset) <= AGREE_MICROS;
    }

    private static boolean wasSetBackTo(Peer peer, long offset, long nowNs) {
        return agrees(peer, offset) && nowNs - peer.setBackNs < SETBACK_PATIENCE_NS;
    }

    /** The earlier, since an order that expires too soon can't be brought back, unless the shard has been past that. */
    private static long likelier(Peer peer, long offset, long reached) {
        if (!peer.tellsTime()) {
            return offset;
        }
        long earlier = Math.min(peer.clockOffsetMicros(), offset);
        long later = Math.max(peer.clockOffsetMicros(), offset);
        long least = reached - MAX_BEHIND_STAMPS_MICROS;
        boolean stampsAgree = Math.abs(later - reached) <= AGREE_MICROS;
        return (stampsAgree || (earlier < least && later >= least)) ? later : earlier;
    }
}
