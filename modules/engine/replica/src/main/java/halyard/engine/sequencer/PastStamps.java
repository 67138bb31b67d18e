package halyard.engine.sequencer;

import halyard.orders.ByteReader;
import halyard.orders.EncodedLists;
import halyard.orders.SessionRecord;
import halyard.runtime.Loop;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Tells gateways how far the shard had surely come at a past moment on any gateway's clock. */
public final class PastStamps {
    private static final int MAX_CLOCKS = 1024;

    private static final class GatewayClock {
        final long id;
        /** How far this replica's clock was ahead of it, at least, when it showed {@link #readNs}. */
        long aheadNs = Long.MIN_VALUE / 2;

        long readNs;

        GatewayClock(long id) {
            this.id = id;
        }

        long aheadNsAt(long clockNs) {
            return aheadNs - Math.abs(clockNs - readNs) / Moment.DRIFT_PARTS;
        }
    }

    private final Loop loop;
    private final StampTimeline timeline = new StampTimeline();
    private final Long2ObjectHashMap<GatewayClock> clocks = new Long2ObjectHashMap<>();

    public PastStamps(Loop loop) {
        this.loop = loop;
    }

    /** Hears each final batch, in order. */
    void onFinal(int epoch, long micros) {
        timeline.note(epoch, micros, loop.nanoTime());
    }

    /** This replica's clock is ahead of a gateway's by so much or more. */
    void onPing(long clockId, long sentNs, long aheadNs) {
        if (clocks.size() == MAX_CLOCKS && !clocks.containsKey(clockId)) {
            clocks.values().stream()
                    .min(Comparator.comparingLong(clock -> clock.readNs + clock.aheadNs))
                    .ifPresent(longestUnheard -> clocks.remove(longestUnheard.id));
        }
        GatewayClock clock = clocks.computeIfAbsent(clockId, (long id) -> new GatewayClock(id));
        clock.aheadNs = Math.max(aheadNs, clock.aheadNsAt(sentNs));
        clock.readNs = sentNs;
    }

    byte[] answer(ByteReader moments) {
        List<Stamp> stamps =
                EncodedLists.readAll(moments, SessionRecord.MAX_IN_A_MESSAGE, in -> reachedBy(Moment.read(in)));
        return EncodedLists.encode(stamps, Stamp::write);
    }

    Stamp reachedBy(long clockNs) {
        return timeline.reachedBy(clockNs);
    }

    private Stamp reachedBy(Moment moment) {
        if (moment.clockId() == loop.clockId()) {
            return timeline.reachedBy(moment.clockNs());
        }
        GatewayClock clock = clocks.get(moment.clockId());
        return clock == null ? Stamp.NONE : timeline.reachedBy(moment.clockNs() + clock.aheadNsAt(moment.clockNs()));
    }
}
