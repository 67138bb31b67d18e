package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** The last rows of a flow, up to a number. It may keep only every so many, to reach further back. */
final class PastRows {
    private static final int SAMPLE_ROWS = 1 << 19;

    private final UnsafeBuffer bytes;
    private final ByteWriter out = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private final int capacity;
    private final long keepOneIn;
    private long seen;
    private long count;

    private PastRows(int capacity, long keepOneIn) {
        this.capacity = capacity;
        this.keepOneIn = keepOneIn;
        bytes = new UnsafeBuffer(new byte[capacity * Action.MAX_ENCODED_LENGTH]);
    }

    static PastRows latest(int capacity) {
        return new PastRows(capacity, 1);
    }

    /** For one part's rows from any time before a storm. */
    static PastRows sampleBefore(Profile.Storm storm, int parts) {
        return new PastRows(
                (int) Math.min(SAMPLE_ROWS, storm.rowsBefore()) / parts + 1, storm.rowsBefore() / SAMPLE_ROWS + 1);
    }

    boolean isEmpty() {
        return count == 0;
    }

    void add(Action action) {
        if (seen++ % keepOneIn == 0) {
            action.write(out.wrap(bytes, (int) (count++ % capacity) * Action.MAX_ENCODED_LENGTH));
        }
    }

    void draw(SplittableRandom random, Action action) {
        int slot = random.nextInt((int) Math.min(count, capacity));
        action.read(in.wrap(bytes, slot * Action.MAX_ENCODED_LENGTH, Action.MAX_ENCODED_LENGTH));
    }
}
