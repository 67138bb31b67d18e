package halyard.gateway.base;

import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/**
 * What every part of the core needs.
 *
 * @param isFirst whether this core does and logs what a gateway needs only once
 */
public record Context(
        Venue venue,
        Site site,
        Loop loop,
        boolean isFirst,
        GatewaySettings settings,
        AwakeClock clock,

        CoreLimits limits) {
    /** On the {@linkplain AwakeClock#busyNs busy clock}, so that what piles up in a long pause is read before anything is called late. */
    public long answerByNs(Deadline deadline) {
        return busyNsAt(deadline.answerByNs());
    }

    public long busyNsAt(long loopNs) {
        return clock.busyNsAt(loopNs, loop.recentNanoTime());
    }
}
