package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SeedsTest {

    @Test
    void aFixedSetOfSeedsPassesAndReachesEveryMilestone() {
        requireAllToPass(
                Clients.BINARY,
                LongStream.concat(LongStream.rangeClosed(1, 1000), LongStream.of(15_832, 19_418, 48_503, 64_258)));
    }

    @Test
    void soDoesOneWithTextClients() {
        requireAllToPass(Clients.TEXT, LongStream.rangeClosed(1, 300));
    }

    @ParameterizedTest
    @EnumSource
    void aSeedReplaysExactly(Clients clients) {
        for (long seed = 1; seed <= 10; seed++) {
            assertThat(transcriptOf(clients, seed))
                    .isEqualTo(transcriptOf(clients, seed))
                    .isNotEqualTo(transcriptOf(clients, -seed));
        }
    }

    private static void requireAllToPass(Clients clients, LongStream seeds) {
        var totals = new Tally();
        seeds.parallel().forEach(seed -> {
            try {
                totals.addAll(clients.run(seed, line -> {}));
            } catch (RuntimeException e) {
                throw new AssertionError(
                        "replay it with: halyard simulate --clients " + clients + " --seed " + seed, e);
            }
        });

        assertThat(Milestone.values())
                .filteredOn(milestone -> milestone.owner() == clients)
                .allMatch(milestone -> totals.of(milestone) >= 5, "is reached five times");
    }

    /** Log lines carry their time to the nanosecond, so any difference in scheduling shows. */
    private static List<Object> transcriptOf(Clients clients, long seed) {
        var transcript = new ArrayList<Object>();
        Tally tally = clients.run(seed, transcript::add);
        Arrays.stream(Milestone.values()).forEach(milestone -> transcript.add(tally.of(milestone)));
        return transcript;
    }
}
