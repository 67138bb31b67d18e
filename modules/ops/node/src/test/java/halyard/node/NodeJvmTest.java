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

        assertThat(HeapTarget.bytes(gb / 4, heap)).isEqualTo(2 * gb);
        assertThat(HeapTarget.bytes(2 * gb, heap)).isEqualTo(5 * gb);
        assertThat(HeapTarget.bytes(6 * gb, heap)).isEqualTo(8 * gb);
    }

    @Test
    @Timeout(120)
    void aNodeThatRunsOutOfMemorySaysSo() throws IOException {
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(NodeJvm.flags(NodeKind.GATEWAY, Machine.here(), 1, 0));
        command.addAll(List.of("-Xms32m", "-cp", System.getProperty("java.class.path"), Glutton.class.getName()));

        Process node = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(node.getInputStream().readAllBytes(), UTF_8)).contains("OutOfMemoryError");
    }
}
