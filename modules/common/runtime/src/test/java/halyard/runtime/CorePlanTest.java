package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CorePlanTest {
    private final BitSet allowed = BitSet.valueOf(new long[] {0b11100});

    @Test
    void otherThreadsGetWhatThePinnedLeave() {
        assertThat(new CorePlan(Map.of("a", 3), allowed).shared().stream()).containsExactly(2, 4);
    }

    @Test
    void refusesAPlanThatDoesNotFit() {
        assertThatThrownBy(() -> new CorePlan(Map.of("a", 1), allowed)).hasMessageContaining("has the cores {2, 3, 4}");
        assertThatThrownBy(() -> new CorePlan(Map.of("a", -1), allowed)).hasMessageContaining("can't pin a");
        assertThatThrownBy(() -> new CorePlan(Map.of("a", 2, "b", 2), allowed)).hasMessageContaining("two threads");
        assertThatThrownBy(() -> new CorePlan(Map.of("a", 2, "b", 3, "c", 4), allowed))
                .hasMessageContaining("no core");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyANamedLoopMovesToItsCore() throws Exception {
        BitSet cores = Scheduler.coresOf(Cores.THIS_THREAD);
        int first = cores.nextSetBit(0);
        cores.set(cores.length()); // For the others, even on a machine with one.
        var plan = new CorePlan(Map.of("a", first), cores);
        var moves = new FutureTask<>(() -> {
            assertThat(plan.pin("b")).isFalse();
            assertThat(plan.pin("a")).isTrue();
            assertThat(Scheduler.coresOf(Cores.THIS_THREAD).stream()).containsExactly(first);
            return Files.readAllLines(Path.of("/proc/thread-self/status"));
        });
        new Thread(moves).start();

        assertThat(moves.get()).contains("Cpus_allowed_list:\t" + first);
    }
}
