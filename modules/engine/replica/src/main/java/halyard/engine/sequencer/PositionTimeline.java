package halyard.engine.sequencer;

import org.agrona.collections.LongArrayList;

/**
 * How far this primary had come at each recent moment, by its own clock, which is never set. No moment is given a position
 * that was reached only later.
 */
final class PositionTimeline {
    static final long UNKNOWN = -1;

    /** Each such span keeps only its last sample. */
    private final long spanNs;

    private final int maxSamples;

    private final LongArrayList timesNs = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    /** The lists are a ring once they are full. */
    private long count;

    PositionTimeline(long spanNs, int maxSamples) {
        this.spanNs = spanNs;
        this.maxSamples = maxSamples;
    }

    /** {@code nowNs} must have been read after the position was. */
    void note(long position, long nowNs) {
        if (count > 0 && position == positions.getLong(indexOf(count - 1))) {
            return;
        }
        if (count > 1 && nowNs / spanNs == timesNs.getLong(indexOf(count - 1)) / spanNs) {
            count--;
        }
        int index = indexOf(count++);
        if (index == positions.size()) {
            timesNs.addLong(nowNs);
            positions.addLong(position);
        } else {
            timesNs.setLong(index, nowNs);
            positions.setLong(index, position);
        }
    }

    /** For one that no longer leads, since another may give its last positions to other entries. */
    void forget() {
        count = 0;
    }

    long positionAt(long clockNs) {
        long found = UNKNOWN;
        for (long low = Math.max(0, count - maxSamples), high = count; low < high; ) {
            long middle = (low + high) >>> 1;
            if (timesNs.getLong(indexOf(middle)) <= clockNs) {
                found = positions.getLong(indexOf(middle));
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return found;
    }

    private int indexOf(long sample) {
        return (int) (sample % maxSamples);
    }
}
