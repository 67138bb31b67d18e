package halyard.replication;

import halyard.journal.Witness;
import halyard.runtime.Loop;

/**
 * The time of day as two sites have it, so that one machine's wrong clock changes nothing. While no two agree, it runs on
 * from when they last did, here or at a peer. If the only two replicas have both restarted, their witnesses can say which
 * clock has kept that time. Failing that it is the earlier of the two, and the later is {@linkplain #doubtMicros as likely}. It waits for nobody.
 */
public final class AgreedClock {

    /** Above a status's trip from West. */
    static final long AGREE_MICROS = 100_000;

    /** Statuses that were held up look like clocks that are behind, but not for long. */
    private static final long SETBACK_PATIENCE_NS = 2_000_000_000;

    private static final long NO_OFFSET = Long.MIN_VALUE;

    /** What the time rests on. It never returns to an earlier one. */
    private enum Basis {
        OWN_CLOCK,
        TWO_THAT_DIFFER,
        /** A peer's agreed time, the middle one of three clocks, or the clock that two witnesses bear out. */
        SECOND_HAND,
        TWO_THAT_AGREE
    }

    private final Loop loop;
    private final Peer first;
    private final Peer second;
    private final Witness witness;
    /** What the witness had at this start, or 0. */
    private final long witnessedOffset;

    /** The time of day less the monotonic clock, as is every offset here. */
    private volatile long offsetMicros;

    private volatile long doubtMicros;
    private Basis basis = Basis.OWN_CLOCK;
    private long behindSinceNs = Long.MAX_VALUE;

    AgreedClock(Loop loop, Peer[] peers, Witness witness) {
        this.loop = loop;
        this.witness = witness;
        witnessedOffset = witness.agreedOffsetMicros();
        first = peers[0];
        second = peers[1];
        offsetMicros = ownOffset();
    }

    /** For any thread of the process. */
    public long microsAt(long nowNs) {
        return offsetMicros + nowNs / 1000;
    }

    /** How much later it may be, for all that the replicas know, or 0. For any thread of the process. */
    public long doubtMicros() {
        return doubtMicros;
    }

    /** What peers are told, so that each machine has one vote. */
    long ownMicros() {
        return loop.wallMicros();
    }

    /** What a peer that has restarted may take, or 0. */
    long agreedMicros() {
        return basis.compareTo(Basis.SECOND_HAND) < 0 ? 0 : microsAt(loop.nanoTime());
    }

    /** The agreed time from before this start, run on to now, or 0. */
    long witnessedMicros() {
        return witnessedOffset == 0 ? 0 : witnessedOffset + loop.nanoTime() / 1000;
    }

    void compare(long nowNs) {
        long own = ownOffset();
        long wasBehindSinceNs = Math.min(behindSinceNs, nowNs);
        behindSinceNs = Long.MAX_VALUE;
        if (agrees(first, own) || agrees(second, own)) {
            boolean isProven = wasSetBackTo(first, own, nowNs) || wasSetBackTo(second, own, nowNs);
            follow(Basis.TWO_THAT_AGREE, own, isProven ? nowNs - SETBACK_PATIENCE_NS : wasBehindSinceNs, nowNs);
        } else if (first.tellsTime() && agrees(second, first.clockOffsetMicros())) {
            long later = Math.max(first.clockOffsetMicros(), second.clockOffsetMicros());
            follow(Basis.TWO_THAT_AGREE, later, wasBehindSinceNs, nowNs);
        } else if (basis != Basis.TWO_THAT_AGREE) {
            makeDo(own, wasBehindSinceNs, nowNs);
        }
    }

    private void makeDo(long own, long wasBehindSinceNs, long nowNs) {
        long borrowed = Math.max(agreedOffsetOf(first), agreedOffsetOf(second));
        if (borrowed != NO_OFFSET) {
            follow(Basis.SECOND_HAND, borrowed, wasBehindSinceNs, nowNs);
        } else if (basis == Basis.SECOND_HAND) {
            return;
        } else if (first.tellsTime() && second.tellsTime()) {
            long earlier = Math.min(first.clockOffsetMicros(), second.clockOffsetMicros());
            long later = Math.max(first.clockOffsetMicros(), second.clockOffsetMicros());
            follow(Basis.SECOND_HAND, between(earlier, own, later), wasBehindSinceNs, nowNs);
        } else if (sharesWitnessedTime(first, own) || sharesWitnessedTime(second, own)) {
            follow(Basis.SECOND_HAND, witnessedOffset, wasBehindSinceNs, nowNs);
        } else if (first.tellsTime() || second.tellsTime()) {
            // An order that expires too soon can't be brought back. No stamp settles it: its clocks may have been fast.
            long other = (first.tellsTime() ? first : second).clockOffsetMicros();
            long later = Math.max(own, other);
            follow(Basis.TWO_THAT_DIFFER, Math.min(own, other), wasBehindSinceNs, nowNs);
            doubtMicros = later - offsetMicros > AGREE_MICROS ? later - offsetMicros : 0;
        } else if (basis == Basis.OWN_CLOCK) {
            offsetMicros = own;
        }
    }

    /** One witness won't do: its replica may have missed a correction. Both may have, and then neither clock fits. */
    private boolean sharesWitnessedTime(Peer peer, long own) {
        return witnessedOffset != 0
                && peer.tellsWitnessedTime()
                && areClose(peer.witnessedOffsetMicros(), witnessedOffset)
                && (areClose(own, witnessedOffset) || agrees(peer, witnessedOffset));
    }

    private void follow(Basis found, long foundOffset, long wasBehindSinceNs, long nowNs) {
        boolean outranks = found != basis && basis != Basis.SECOND_HAND;
        boolean isSetback = foundOffset < offsetMicros - AGREE_MICROS;
        if (!outranks && isSetback && nowNs - wasBehindSinceNs < SETBACK_PATIENCE_NS) {
            behindSinceNs = wasBehindSinceNs;
            return;
        }
        // Each status loses its trip, so two replicas that follow each other's word would sink without end.
        if (outranks || isSetback || found == Basis.TWO_THAT_AGREE || foundOffset > offsetMicros) {
            offsetMicros = foundOffset;
        }
        basis = found;
        if (found != Basis.TWO_THAT_DIFFER) {
            doubtMicros = 0;
            witness.noteAgreedOffset(offsetMicros);
        }
    }

    private long ownOffset() {
        return loop.wallMicros() - loop.nanoTime() / 1000;
    }

    private static long between(long least, long offset, long most) {
        return Math.max(least, Math.min(offset, most));
    }

    private static long agreedOffsetOf(Peer peer) {
        return peer.tellsAgreedTime() ? peer.agreedOffsetMicros() : NO_OFFSET;
    }

    private static boolean agrees(Peer peer, long offset) {
        return peer.tellsTime() && areClose(peer.clockOffsetMicros(), offset);
    }

    private static boolean areClose(long offset, long other) {
        return Math.abs(offset - other) <= AGREE_MICROS;
    }

    private static boolean wasSetBackTo(Peer peer, long offset, long nowNs) {
        return agrees(peer, offset) && nowNs - peer.setBackNs < SETBACK_PATIENCE_NS;
    }
}
