package halyard.replication;

import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Speaks for a sequencer's thread that is held up, from a thread of its own, so that its peers can tell it from a dead, frozen or
 * cut-off one. It does so only briefly, and for half of the time at most. Safety doesn't depend on it. See journal/starvation.md.
 */
public final class Sentry {
    private final Timeouts timeouts;
    private final List<SentryLink> links;
    private final AtomicLong ranNs = new AtomicLong();

    // The rest is its own thread's.
    private long allowanceNs;
    private long lookedNs;

    private Sentry(Timeouts timeouts, List<SentryLink> links, long nowNs) {
        this.timeouts = timeouts;
        this.links = links;
        allowanceNs = timeouts.heldUpNs();
        lookedNs = nowNs;
        onRan(nowNs);
    }

    /** Call it on the sequencer's thread, with all of that thread's replicas. */
    public static Sentry post(Loop loop, Timeouts timeouts, List<Replication> replicas) {
        var sentry = new Sentry(
                timeouts,
                replicas.stream().flatMap(each -> each.sentryLinks().stream()).toList(),
                loop.nanoTime());
        loop.spawn("sentry", sentry::dutyOn);
        return sentry;
    }

    /** The sequencer's thread has begun a turn, or has been heard in the middle of one. */
    public void onRan(long nowNs) {
        ranNs.setOpaque(nowNs);
    }

    private Duty dutyOn(Loop own) {
        return nowNs -> {
            long overdueNs = ranNs.getOpaque() + timeouts.overdueNs();
            boolean isHeldUp = nowNs >= overdueNs;
            // A pause of the whole process costs no allowance, since the peers were told nothing in it.
            long passedNs = Math.min(nowNs - lookedNs, 2 * timeouts.heartbeatNs());
            lookedNs = nowNs;
            allowanceNs = Math.max(0, Math.min(timeouts.heldUpNs(), allowanceNs + (isHeldUp ? -passedNs : passedNs)));
            for (SentryLink link : links) {
                link.work(own, isHeldUp && allowanceNs > 0, nowNs);
            }
            return isHeldUp ? nowNs + timeouts.heartbeatNs() : overdueNs;
        };
    }
}
