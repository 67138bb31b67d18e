package halyard.costs;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import halyard.costs.rig.OneCoreVenue;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Timers allocate a little, and buffers grow in large steps, so a sum of bytes would need an allowance that could hide an order's
 * garbage. It counts the orders that allocate anything at all.
 */
class OrderPathGarbageTest {
    private static final List<Part> ORDER_PATH = List.of(Part.GATEWAYS, Part.SEQUENCER, Part.STANDBY, Part.MATCHER);
    private static final Shape SHAPE = Shape.ENGINE;
    private static final int WARM_UP_BATCHES = 500;
    private static final int BATCHES = 200;
    private static final int LONE_ORDERS = 4000;

    @ParameterizedTest
    @EnumSource(names = {"QUOTES", "TRADES", "REPLACES"})
    void aPlainOrderAllocatesNothing(Traffic traffic, @TempDir Path folder) {
        assertThat(ManagementFactory.getRuntimeMXBean().getInputArguments())
                .as("the flag that rules out escape analysis")
                .contains("-XX:TieredStopAtLevel=1");
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var rig = new OneCoreVenue(
                new Rig.Plan(SHAPE.shards, SHAPE.instruments, folder, threads::getCurrentThreadAllocatedBytes));
        var trader = new Trader(rig, SHAPE, traffic, 1, (WARM_UP_BATCHES + BATCHES) * SHAPE.batch + LONE_ORDERS);
        long[] warmUp = trader.sendNew(WARM_UP_BATCHES, SHAPE.batch);

        List<long[]> lone =
                Stream.generate(() -> trader.sendNew(1, 1)).limit(LONE_ORDERS).toList();
        List<long[]> batches = Stream.generate(() -> trader.sendNew(1, SHAPE.batch))
                .limit(BATCHES)
                .toList();

        for (Part part : ORDER_PATH) {
            assertThat(warmUp[part.ordinal()])
                    .as("what %s allocated to warm up, which shows that it is watched", part)
                    .isPositive();
            assertThat(allocating(part, lone))
                    .as("lone orders in which %s allocated", part)
                    .isLessThan(LONE_ORDERS / 200);
            assertThat(allocating(part, batches))
                    .as("batches in which %s allocated", part)
                    .isLessThan(BATCHES / 3);
        }
    }

    private static long allocating(Part part, List<long[]> bytes) {
        return bytes.stream().filter(each -> each[part.ordinal()] != 0).count();
    }
}
