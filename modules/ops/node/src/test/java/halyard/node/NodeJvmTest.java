package halyard.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeJvmTest {
    /** Asks for more than any heap of a gateway. */
    static final class Glutton {
        private Glutton() {}

        public static void main(String[] arguments) {
            System.out.println(new long[1 << 30].length);
        }
    }

    /** Fails for the first time in a method that has been compiled. */
    static final class HotFailure {
        private HotFailure() {}

        public static void main(String[] arguments) {
            int[] values = new int[200_000];
            for (int i = 0; ; i++) {
                store(values, i);
            }
        }

        private static void store(int[] values, int index) {
            values[index] = index;
        }
    }

    @Test
    void enginesThatShareASmallHostGetWhatTheirShardsNeedIfOneAloneWould() {
        var small = new Machine(2, 4096);

        assertThat(NodeJvm.flags(NodeKind.ENGINE, small, 2, 4)).contains("-XX:MaxDirectMemorySize=1024m");
        assertThat(NodeJvm.flags(NodeKind.ENGINE, small, 2, 8)).contains("-XX:MaxDirectMemorySize=1120m");
        assertThat(NodeJvm.flags(NodeKind.ENGINE, small, 2, 32)).contains("-XX:MaxDirectMemorySize=2048m");
    }

    @Test
    void theHeapGrowsOnlyWithWhatItKeeps() {
        long gb = 1L << 30;
        var heap = new MemoryUsage(0, 0, 2 * gb, 8 * gb);

        assertThat(new HeapTarget().bytes(gb / 4, heap)).isEqualTo(3 * gb / 2);
        assertThat(new HeapTarget().bytes(2 * gb, heap)).isEqualTo(4 * gb);
        assertThat(new HeapTarget().bytes(6 * gb, heap)).isEqualTo(8 * gb);
    }

    @Test
    void aHeapThatIsCollectedWithoutRestGetsUpToAGigabyteMore() {
        long gb = 1L << 30;
        var heap = new MemoryUsage(0, 0, gb, 8 * gb);
        var target = new HeapTarget();

        target.onCycleForRoom(0, 100);
        target.onCycleForRoom(5000, 5100);
        assertThat(target.bytes(gb / 2, heap)).isEqualTo(gb);

        for (long startMs = 5200; startMs < 9000; startMs += 200) {
            target.onCycleForRoom(startMs, startMs + 100);
        }
        assertThat(target.bytes(gb / 2, heap)).isEqualTo(2 * gb);
    }

    @Test
    @Timeout(120)
    void aNodeThatRunsOutOfMemorySaysSo() throws IOException {
        assertThat(outputOf(Glutton.class)).contains("OutOfMemoryError");
    }

    @Test
    @Timeout(120)
    void aFailureInCompiledCodeHasItsStackTrace() throws IOException {
        assertThat(outputOf(HotFailure.class)).contains("HotFailure.store(");
    }

    private static String outputOf(Class<?> main) throws IOException {
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(NodeJvm.flags(NodeKind.GATEWAY, Machine.here(), 1, 0));
        command.addAll(List.of("-Xms32m", "-Xbatch", "-cp", System.getProperty("java.class.path"), main.getName()));

        Process node = new ProcessBuilder(command).redirectErrorStream(true).start();

        return new String(node.getInputStream().readAllBytes(), UTF_8);
    }
}
