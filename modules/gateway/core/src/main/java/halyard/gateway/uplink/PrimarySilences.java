package halyard.gateway.uplink;

import org.jspecify.annotations.Nullable;

/**
 * The times when a core heard nothing from a shard's primary, as in a cut or a freeze. What it knew then is too old to show that a
 * logon came before an entry. All times are on the loop's clock.
 */
public final class PrimarySilences {
    /** A wait for the primary's next status. */
    public static final class Silence {
        private long endedNs = Long.MAX_VALUE;
        private long position;

        public boolean hasEndedBy(long loopNs) {
            return endedNs <= loopNs;
        }

        /** Where the primary was just after it, if it was a long one, or else 0. */
        public long position() {
            return position;
        }
    }

    private final long timeoutNs;

    private Silence last = new Silence();
    /** The first statuses after a silence may be old ones that were held up, so {@link #last} takes each until this. */
    private long settledNs = Long.MIN_VALUE;

    private @Nullable Silence next;
    private long overdueNs = Long.MIN_VALUE;

    PrimarySilences(long timeoutNs) {
        this.timeoutNs = timeoutNs;
    }

    /** The one that a message may have come in, if it reached the host no earlier than this. */
    public Silence around(long sinceNs) {
        if (sinceNs < settledNs) {
            return last;
        }
        next = next == null ? new Silence() : next;
        return next;
    }

    void onStatus(long position, long nowNs) {
        if (nowNs > overdueNs) {
            last = next == null ? new Silence() : next;
            last.endedNs = nowNs;
            settledNs = nowNs + timeoutNs;
        }
        if (nowNs < settledNs) {
            last.position = position;
        }
        if (next != null) {
            next.endedNs = nowNs;
            next = null;
        }
        overdueNs = nowNs + timeoutNs * 3 / 2;
    }

    /** No status is due while the link rests, and the first core hears the primary. */
    void onRest(long nowNs) {
        overdueNs = nowNs > overdueNs ? overdueNs : nowNs + timeoutNs * 3 / 2;
    }
}
