package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SavePointsTest {
    @Test
    void anEarlyIdleMoveIsSavedOnceThoughNothingFollowsIt() {
        var world = new FakeWorld(1);
        var dues = new AtomicInteger();
        var points = new SavePoints(world.newLoop("client", 0), new ClientListener() {}, dues::incrementAndGet);

        points.onHeartbeat(true);
        assertThat(dues).hasValue(0);
        for (int round = 0; round < 2; round++) {
            world.runFor(TimeUnit.SECONDS.toNanos(11));
            points.onHeartbeat(false);
            points.saveIfDue();
        }

        assertThat(dues).hasValue(1);
    }
}
