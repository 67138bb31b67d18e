package halyard.costs;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import halyard.costs.TextTrader.Kind;
import halyard.fix.FixAdapter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is left is the objects that follow a request and its order. Each limit is less than one more object above them. */
class FixGarbageTest {
    private static final Map<Kind, Integer> MOST_BYTES =
            Map.of(Kind.NEW, 920, Kind.REPLACE, 2024, Kind.CANCEL, 1704, Kind.TRADE, 1580);

    @Test
    void aPlainActionMakesNoMoreGarbageThanItDid(@TempDir Path folder) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Map<Kind, Long>> rounds = TextCosts.onNettysThread(() -> {
            var trader =
                    new TextTrader(new FixAdapter(), Shape.ENGINE, folder, threads::getCurrentThreadAllocatedBytes, 1);
            return Stream.generate(() -> trader.playRound(1)).limit(200).toList();
        });

        // Timers and growing buffers add to some rounds, so the least is what every action makes.
        MOST_BYTES.forEach((kind, most) -> assertThat(rounds.stream()
                        .mapToLong(round -> round.getOrDefault(kind, 0L))
                        .min()
                        .orElseThrow())
                .as("bytes of a " + kind)
                .isBetween(1L, (long) most));
    }
}
