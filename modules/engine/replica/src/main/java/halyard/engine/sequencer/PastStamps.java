package halyard.engine.sequencer;

import halyard.journal.Journal;
import halyard.orders.ByteReader;
import halyard.orders.EncodedLists;
import halyard.orders.SessionRecord;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import halyard.shardprotocol.StampTimeline.Sighting;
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
    private final StampTimeline timeline;
    private final TimelineFile file;
    private final EarlySightings early = new EarlySightings();
    private final Long2ObjectHashMap<GatewayClock> clocks = new Long2ObjectHashMap<>();
    // When this process started, and where its journal ended then.
    private final long startedNs;
    private final long endAtStart;
    private final int epochAtStart;

    private int finalEpoch;

    /** Blocks. {@code matchedEpoch} is that of the last batch in the checkpoint. */
    public PastStamps(Loop loop, Disk disk, long shardMark, Journal journal, int matchedEpoch, StampTimeline timeline) {
        this.timeline = timeline;
        this.loop = loop;
        startedNs = loop.nanoTime();
        endAtStart = journal.end();
        epochAtStart = journal.lastEpoch();
        finalEpoch = matchedEpoch;
        file = new TimelineFile(loop, disk, shardMark, timeline);
        file.load(epochAtStart, startedNs);
        journal.setAppendListener(this::onAppended);
    }

    /** Call it only while the disk has room. */
    public void save() {
        file.work();
    }

    /** Hears each final batch, in order. */
    void onFinal(long offset, int epoch, long micros) {
        if (epoch > finalEpoch && finalEpoch == epochAtStart && offset <= endAtStart) {
            note(finalEpoch, Stamp.endOf(finalEpoch).micros(), startedNs); // All of that epoch was on this disk.
        }
        finalEpoch = epoch;
        Sighting arrival = early.confirm(offset, epoch, micros);
        if (arrival != null) {
            timeline.merge(List.of(arrival));
            file.onChanged();
        }
        note(epoch, micros, loop.nanoTime());
    }

    private void onAppended(long offset, int epoch, long micros) {
        if (epoch > finalEpoch) {
            early.add(offset, new Sighting(loop.nanoTime(), new Stamp(epoch, micros)));
        }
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

    private void note(int epoch, long micros, long clockNs) {
        if (timeline.note(epoch, micros, clockNs)) {
            file.onChanged();
        }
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
