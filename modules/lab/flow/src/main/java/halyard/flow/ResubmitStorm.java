package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Site;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** In the storm, sends earlier rows again at another site: mostly recent ones, and some from any time before it. */
final class ResubmitStorm implements Overlay {
    private static final double SHARE_IN_STORM = 0.6;
    private static final double OLD_SHARE = 0.2;
    private static final int RECENT_ROWS = 1 << 17;
    private static final int OLD_ROWS = 1 << 19;

    /** The last rows that it was given, up to a number. */
    private static final class Rows {
        private final UnsafeBuffer bytes;
        private final ByteWriter out = new ByteWriter();
        private final ByteReader in = new ByteReader();
        private final int capacity;
        private long count;

        Rows(int capacity) {
            this.capacity = capacity;
            bytes = new UnsafeBuffer(new byte[capacity * Action.MAX_ENCODED_LENGTH]);
        }

        void add(Action action) {
            action.write(out.wrap(bytes, (int) (count++ % capacity) * Action.MAX_ENCODED_LENGTH));
        }

        void draw(SplittableRandom random, Action action) {
            int slot = random.nextInt((int) Math.min(count, capacity));
            action.read(in.wrap(bytes, slot * Action.MAX_ENCODED_LENGTH, Action.MAX_ENCODED_LENGTH));
        }
    }

    private final Profile.Storm storm;
    private final SplittableRandom random;
    private final Rows recent;
    private final Rows old;
    private final long keepOneIn;
    private long seen;

    ResubmitStorm(Profile whole, int parts, SplittableRandom random) {
        storm = whole.storm();
        this.random = random;
        // At a low rate, recent still means the last third of a second.
        recent = new Rows(Math.min(RECENT_ROWS, whole.peak().rate() / 3) / parts + 1);
        old = new Rows((int) Math.min(OLD_ROWS, storm.rowsBefore()) / parts + 1);
        keepOneIn = storm.rowsBefore() / OLD_ROWS + 1;
    }

    @Override
    public boolean takes(FlowRow row) {
        if (row.timeMicros < storm.fromMicros()
                || row.timeMicros >= storm.toMicros()
                || old.count == 0
                || random.nextDouble() >= SHARE_IN_STORM) {
            return false;
        }
        (random.nextDouble() < OLD_SHARE ? old : recent).draw(random, row.action);
        row.site = Traders.siteOf(row.action.account) == Site.NORTH ? Site.SOUTH : Site.NORTH;
        row.resubmission = true;
        return true;
    }

    @Override
    public void onTrading(FlowRow row) {
        if (row.timeMicros < storm.toMicros()) {
            recent.add(row.action);
        }
        if (row.timeMicros < storm.fromMicros() && seen++ % keepOneIn == 0) {
            old.add(row.action);
        }
    }
}
