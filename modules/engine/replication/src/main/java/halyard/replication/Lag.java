package halyard.replication;

/** Judges a replica by how long it takes to sync and match what was final at some moment, which no rate changes. */
final class Lag {
    private final long limitNs;
    private long target;
    private long targetNs;
    private long keepsUpFromNs;

    Lag(long limitNs) {
        this.limitNs = limitNs;
    }

    /** Nothing is known of the replica until it has come this far. */
    void begin(long firstTarget, long nowNs) {
        target = firstTarget;
        targetNs = nowNs;
        keepsUpFromNs = Long.MAX_VALUE;
    }

    void excuse(long pauseNs) {
        targetNs += pauseNs;
    }

    /** Only time that has been spent is excused, so none is saved up for a later stall. */
    void excuseAtMost(long allowedNs, long nowNs) {
        targetNs += Math.min(allowedNs, Math.max(0, waitNs(nowNs)));
    }

    void watch(long reached, long knownFinal, long nowNs) {
        boolean overdue = nowNs - targetNs > limitNs;
        if (reached >= target) {
            // One that was late must first close the gap that grew meanwhile.
            long provenNs = reached >= knownFinal ? nowNs : nowNs + limitNs;
            keepsUpFromNs = overdue ? provenNs : Math.min(keepsUpFromNs, provenNs);
            target = knownFinal;
            targetNs = nowNs;
        } else if (overdue) {
            keepsUpFromNs = Long.MAX_VALUE;
        }
    }

    /** How long ago the offset that it has yet to reach was final. */
    long waitNs(long nowNs) {
        return nowNs - targetNs;
    }

    boolean keepsUp(long nowNs) {
        return nowNs >= keepsUpFromNs;
    }
}
