package halyard.fakeruntime;

import java.util.Arrays;

/** Simulated time and the alarms that are set in it: a binary heap. Ties ring in the order they were set. */
final class Timeline {
    private Alarm[] heap = new Alarm[64];
    private int size;
    private long nowNs;
    private long settings;

    long nowNs() {
        return nowNs;
    }

    Alarm newAlarm(Runnable action) {
        return new Alarm(action);
    }

    /** Rings the next alarm. If none is due by the limit, moves to the limit and returns false. */
    boolean step(long limitNs) {
        if (size == 0 || heap[0].atNs > limitNs) {
            nowNs = Math.max(nowNs, limitNs);
            return false;
        }
        Alarm first = heap[0];
        first.index = -1;
        if (--size > 0) {
            sink(heap[size]);
        }
        nowNs = first.atNs;
        first.action.run();
        return true;
    }

    private void rise(Alarm alarm, int from) {
        int index = from;
        while (index > 0 && alarm.isBefore(heap[(index - 1) / 2])) {
            place(heap[(index - 1) / 2], index);
            index = (index - 1) / 2;
        }
        place(alarm, index);
    }

    private void sink(Alarm alarm) {
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            if (child + 1 < size && heap[child + 1].isBefore(heap[child])) {
                child++;
            }
            if (alarm.isBefore(heap[child])) {
                break;
            }
            place(heap[child], index);
            index = child;
        }
        place(alarm, index);
    }

    private void place(Alarm alarm, int index) {
        heap[index] = alarm;
        alarm.index = index;
    }

    /** Reusable, so that the common events make no garbage. */
    final class Alarm {
        private final Runnable action;
        private long atNs;
        private long order;
        private int index = -1;

        private Alarm(Runnable action) {
            this.action = action;
        }

        /** Sets the alarm, unless it is already set to ring by then. */
        void ringBy(long timeNs) {
            if (index >= 0 && atNs <= timeNs) {
                return;
            }
            atNs = Math.max(timeNs, nowNs);
            order = settings++;
            if (index < 0) {
                if (size == heap.length) {
                    heap = Arrays.copyOf(heap, 2 * size);
                }
                index = size++;
            }
            rise(this, index);
        }

        private boolean isBefore(Alarm other) {
            return atNs < other.atNs || (atNs == other.atNs && order < other.order);
        }
    }
}
