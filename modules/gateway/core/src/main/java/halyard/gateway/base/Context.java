package halyard.gateway.base;

import halyard.gateway.uplink.WorkerPort;
import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/** What every part of the core needs. */
public record Context(
        Venue venue,
        Site site,
        Loop loop,
        WorkerPort uplink,
        GatewaySettings settings,
        AwakeClock clock,
        Meters meters,

        CoreLimits limits) {
    /** On the {@linkplain AwakeClock#busyNs busy clock}, so that what piles up in a long pause is read before anything is called late. */
    public long answerByNs(Deadline deadline) {
        return busyNsAt(deadline.answerByNs());
    }

    public long busyNsAt(long loopNs) {
        return clock.busyNsAt(loopNs, loop.recentNanoTime());
    }
}
