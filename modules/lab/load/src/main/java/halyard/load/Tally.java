package halyard.load;

import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.EnumMap;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ringbuffer.RingBuffer;

/** Turns the senders' samples into figures, away from their threads. Safe for many threads. */
final class Tally {
    /** The senders' queues are merged by time, to within this much. */
    private static final long STEP_NS = 250_000;

    private static final int DIGITS = 3;
    private static final long ABANDONED_MICROS = 2_000_000;

    private final RingBuffer[] samples;
    private final ControlledMessageHandler onSample = this::onSample;
    private final long[] counts = new long[Sample.values().length];
    private final long[] rejectsByCause = new long[RejectCause.values().length];
    private final Histogram[] latencyBySite = {histogram(), histogram(), histogram()};
    private final Histogram cancelLatency = histogram();
    private final Histogram rejectLatency = histogram();
    private final Histogram sendLag = histogram();
    private final Histogram recent = histogram();
    private final Timeline timeline = new Timeline();
    private final AckGaps gaps;
    private long limitNs;
    private long nextSampleNs;
    private long answered;
    private long lastAnswerNs;

    Tally(RingBuffer[] samples, int shardCount) {
        this.samples = samples;
        gaps = new AckGaps(shardCount);
    }

    /** Takes in the samples up to a time in the run. */
    synchronized void catchUp(long untilNs) {
        for (limitNs = Math.min(limitNs, untilNs); ; limitNs = Math.min(nextSampleNs + STEP_NS, untilNs)) {
            nextSampleNs = Long.MAX_VALUE;
            for (RingBuffer queue : samples) {
                // A read stops at the end of the ring, perhaps after nothing but padding.
                for (long before = -1; queue.consumerPosition() != before; ) {
                    before = queue.consumerPosition();
                    queue.controlledRead(onSample);
                }
            }
            if (nextSampleNs > untilNs) {
                return;
            }
        }
    }

    synchronized long offered() {
        return count(Sample.OFFERED);
    }

    /** The rows that were sent or left out. */
    synchronized long taken() {
        return count(Sample.OFFERED) + count(Sample.SKIPPED);
    }

    synchronized long outstanding() {
        return count(Sample.OFFERED) - answered;
    }

    /** For how long rows have been waiting without any of them getting a final answer. Giving up is none. */
    synchronized long stalledNs(long nowNs) {
        return outstanding() == 0 ? 0 : nowNs - lastAnswerNs;
    }

    synchronized long[] ackedPositions() {
        return gaps.positions();
    }

    synchronized Window window(long fromNs, long toNs) {
        return timeline.window(fromNs, toNs);
    }

    synchronized Progress progress(long nowNs) {
        Latency latency = Latency.of(recent);
        recent.reset();
        return new Progress(nowNs, offered(), count(Sample.ACKED), count(Sample.FIRST_REJECT), outstanding(), latency);
    }

    synchronized LoadReport report(long nowNs, LoadReport.Health health) {
        timeline.at(nowNs).noteAckGap(gaps.longestOpenNs(nowNs));
        var latency = new EnumMap<Site, Latency>(Site.class);
        for (Site site : Site.values()) {
            latency.put(site, Latency.of(latencyBySite[site.ordinal()]));
        }
        var causes = new EnumMap<RejectCause, Long>(RejectCause.class);
        for (RejectCause cause : RejectCause.values()) {
            causes.put(cause, rejectsByCause[cause.ordinal()]);
        }
        return new LoadReport(
                nowNs,
                offered(),
                count(Sample.ACKED),
                count(Sample.FIRST_REJECT),
                count(Sample.ABANDONED),
                outstanding() + count(Sample.UNKNOWN),
                count(Sample.INVALID),
                count(Sample.RETRIED),
                count(Sample.DOUBTED),
                causes,
                latency,
                Latency.of(cancelLatency),
                Latency.of(rejectLatency),
                Latency.of(sendLag),
                Latency.micros(gaps.longestNs(nowNs)) / 1e3,
                health,
                timeline::window,
                timeline.slices());
    }

    synchronized long[] longestAckGapsNs(long nowNs) {
        return gaps.longestByShardNs(nowNs);
    }

    /** The histogram behind a figure of the finished run. The kinds are those of a {@link Timeline} slice. */
    synchronized AbstractHistogram histogramOf(int kind) {
        return switch (kind) {
            case Timeline.CANCELS -> cancelLatency;
            case Timeline.REJECTS -> rejectLatency;
            case Timeline.SEND_LAG -> sendLag;
            default -> latencyBySite[kind];
        };
    }

    synchronized AbstractHistogram histogramOf(int kind, Window slice) {
        return timeline.at(slice.fromNs()).latencyOf(kind);
    }

    private ControlledMessageHandler.Action onSample(int typeId, MutableDirectBuffer in, int offset, int length) {
        long nowNs = in.getLong(offset + Sample.NOW_NS);
        if (nowNs > limitNs) {
            nextSampleNs = Math.min(nextSampleNs, nowNs);
            return ControlledMessageHandler.Action.ABORT;
        }
        Sample sample = Sample.ofTypeId(typeId);
        long scheduledNs = in.getLong(offset + Sample.SCHEDULED_NS);
        long detail = in.getLong(offset + Sample.DETAIL);
        long micros = Latency.micros(nowNs - scheduledNs);
        int shard = in.getInt(offset + Sample.SHARD);
        int site = in.getByte(offset + Sample.SITE);
        boolean isCancel = in.getByte(offset + Sample.IS_CANCEL) != 0;
        switch (sample) {
            case OFFERED -> {
                lastAnswerNs = count(Sample.OFFERED) == answered ? nowNs : lastAnswerNs;
                Timeline.Slice slice = timeline.at(scheduledNs);
                slice.offered++;
                slice.latencyOf(Timeline.SEND_LAG).recordValue(micros);
                sendLag.recordValue(micros);
                gaps.onOffered(shard, nowNs);
            }
            case ACKED -> {
                Timeline.Slice slice = timeline.at(scheduledNs);
                onAcked(slice, site, isCancel, micros);
                if (detail != 0 && site != Site.WEST.ordinal()) {
                    long sequencedNs = in.getLong(offset + Sample.SEQUENCED_NS);
                    slice.latencyOf(Timeline.SINCE_SEQUENCING).recordValue(Latency.micros(nowNs - sequencedNs));
                }
                timeline.at(nowNs).acksArrived++;
                onAnswered(shard, nowNs, detail);
            }
            case FIRST_REJECT -> {
                Timeline.Slice slice = timeline.at(scheduledNs);
                slice.rejected++;
                slice.rejectedByShard.incrementAndGet(shard);
                slice.cancelsRejected += isCancel ? 1 : 0;
                rejectsByCause[(int) detail]++;
                if (!isCancel) {
                    onRejectSeen(slice, site, micros);
                }
            }
            case CANCEL_GIVEN_BACK -> onRejectSeen(timeline.at(scheduledNs), site, micros);
            case ABANDONED -> {
                noteLatency(timeline.at(scheduledNs), site, false, ABANDONED_MICROS);
                onEnded(shard, nowNs, 0);
            }
            case REJECTED, INVALID, UNKNOWN -> onAnswered(shard, nowNs, 0);
            case SKIPPED, RETRIED, DOUBTED -> {}
        }
        counts[sample.ordinal()]++;
        return ControlledMessageHandler.Action.CONTINUE;
    }

    private void onAcked(Timeline.Slice slice, int site, boolean isCancel, long micros) {
        slice.acked++;
        slice.cancelsAcked += isCancel ? 1 : 0;
        noteLatency(slice, site, isCancel, micros);
    }

    private void onRejectSeen(Timeline.Slice slice, int site, long micros) {
        if (site != Site.WEST.ordinal()) {
            rejectLatency.recordValue(micros);
            slice.latencyOf(Timeline.REJECTS).recordValue(micros);
        }
    }

    private void noteLatency(Timeline.Slice slice, int site, boolean isCancel, long micros) {
        slice.latencyOf(site).recordValue(micros);
        latencyBySite[site].recordValue(micros);
        if (site != Site.WEST.ordinal()) {
            recent.recordValue(micros);
            if (isCancel) {
                cancelLatency.recordValue(micros);
                slice.latencyOf(Timeline.CANCELS).recordValue(micros);
            }
        }
    }

    private void onAnswered(int shard, long nowNs, long position) {
        lastAnswerNs = nowNs;
        onEnded(shard, nowNs, position);
    }

    private void onEnded(int shard, long nowNs, long position) {
        answered++;
        timeline.at(nowNs).noteAckGap(gaps.onAnswered(shard, nowNs, position));
    }

    private long count(Sample sample) {
        return counts[sample.ordinal()];
    }

    private static Histogram histogram() {
        return new Histogram(Latency.MAX_MICROS, DIGITS);
    }
}
