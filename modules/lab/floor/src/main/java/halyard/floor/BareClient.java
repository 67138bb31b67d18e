package halyard.floor;

import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One site's open-loop client. It sends on a schedule, whatever comes back, and times from that schedule. */
final class BareClient implements Duty, LinkHandler {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_SENDS_PER_TURN = 4096;

    private final Loop loop;
    private final Schedule schedule;
    private final long warmUpCount;
    private final long totalCount;
    private final CompletableFuture<Histogram> result;
    private final Histogram latencyMicros = new Histogram(TimeUnit.HOURS.toMicros(3), 3);
    private final UnsafeBuffer record = new UnsafeBuffer(new byte[Wire.RECORD_LENGTH]);
    private final Link gateway;
    private long startNs;
    private long sent;

    BareClient(
            Loop loop,
            Layout layout,
            Site site,
            FloorSettings settings,
            Schedule schedule,
            CompletableFuture<Histogram> result) {
        this.loop = loop;
        this.result = result;
        this.schedule = schedule;
        warmUpCount = (long) settings.rate() * settings.warmUpSeconds() / Layout.SITES.size();
        totalCount = warmUpCount + measuredCount(settings);
        record.putInt(Wire.SITE_OFFSET, site.ordinal());
        gateway = loop.connect(layout.gateway(site), Wire.RECORD_LENGTH, this);
    }

    static long measuredCount(FloorSettings settings) {
        return (long) settings.rate() * settings.seconds() / Layout.SITES.size();
    }

    @Override
    public void onOpen(Link link) {
        startNs = schedule.start(loop.nanoTime());
    }

    @Override
    public long work(long nowNs) {
        if (!gateway.isOpen() || result.isDone()) {
            return Long.MAX_VALUE;
        }
        for (int i = 0; i < MAX_SENDS_PER_TURN && sent < totalCount && scheduledNs(sent) <= nowNs; i++) {
            record.putLong(Wire.SCHEDULED_NS_OFFSET, scheduledNs(sent));
            record.putLong(Wire.NUMBER_OFFSET, sent);
            record.putInt(Wire.JOURNAL_OFFSET, schedule.journal(sent++));
            Wire.sendUnlessFull(gateway, record, 0);
        }
        long giveUpNs = scheduledNs(totalCount - 1) + PATIENCE_NS;
        if (latencyMicros.getTotalCount() == totalCount - warmUpCount || nowNs >= giveUpNs) {
            result.complete(latencyMicros.copy());
        }
        return sent < totalCount ? scheduledNs(sent) : giveUpNs;
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        long scheduledNs = frame.getLong(Wire.SCHEDULED_NS_OFFSET);
        if (frame.getLong(Wire.NUMBER_OFFSET) >= warmUpCount) {
            latencyMicros.recordValue((loop.nanoTime() - scheduledNs) / 1000);
        }
    }

    @Override
    public void onClosed(Link link) {
        result.completeExceptionally(new IllegalStateException("a process of the bare path died"));
    }

    private long scheduledNs(long index) {
        return startNs + schedule.timeNs(index);
    }
}
