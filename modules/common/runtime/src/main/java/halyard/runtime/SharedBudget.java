package halyard.runtime;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** A limit on what several threads hold together. One may use all of it while the others hold nothing. */
public final class SharedBudget {
    /** A thread tells the others of its use in steps of this part of the limit, so that few changes touch shared memory. */
    private static final int STEPS = 1024;

    private final long limit;
    private final AtomicLong told = new AtomicLong();
    private final List<Part> parts = new CopyOnWriteArrayList<>();

    public SharedBudget(long limit) {
        this.limit = limit;
    }

    /** For one thread. */
    public Part newPart() {
        var part = new Part();
        parts.add(part);
        return part;
    }

    public final class Part {
        private long own;
        private volatile long ownTold;

        private Part() {}

        public void add(long amount) {
            own += amount;
            if (Math.abs(own - ownTold) > limit / STEPS) {
                told.addAndGet(own - ownTold);
                ownTold = own;
            }
        }

        public void clear() {
            add(-own);
        }

        /** By all threads. */
        public long used() {
            return told.get() - ownTold + own;
        }

        /** Negative past the limit. */
        public long free() {
            return limit - used();
        }

        /** Whether this thread must give some up: the limit is passed, and it has more than an equal share. */
        public boolean isOver() {
            return free() < 0 && own > limit / parts.size();
        }

        /** The same, if no other has more. For threads that all ask often, whether or not they take more. */
        public boolean isLargestOver() {
            return free() < 0 && own > 0 && parts.stream().allMatch(part -> part.ownTold <= ownTold);
        }
    }
}
