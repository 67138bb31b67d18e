package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TailTest {
    /** The events of 100,000 fills. */
    private static final int SWEEP_BYTES = 3_500_000;

    private final UnsafeBuffer block = new UnsafeBuffer(new byte[EventBlock.MAX_LENGTH]);
    private int allocations;

    @Test
    void aSweepFindsItsMemoryReady() {
        var world = new FakeWorld(1);
        FakeLoop loop = world.newLoop("replica", 0);
        loop.start(unused -> nowNs -> Long.MAX_VALUE);
        var storage = new Storage(loop, world.newDisk(), HistorySettings.forMemory(1L << 30), 1);
        storage.isOverBudget = () -> ++allocations < 0;
        var tail = new Tail(storage, 0);
        tail.append(block, 0, block.capacity());

        for (int sweep = 0; sweep < 5; sweep++) {
            world.runFor(TimeUnit.SECONDS.toNanos(1));
            allocations = 0;
            for (int bytes = 0; bytes < SWEEP_BYTES; bytes += block.capacity()) {
                tail.append(block, 0, block.capacity());
            }

            assertThat(allocations).isZero();
        }
    }
}
