package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SeedsTest {
    @Test
    void aFixedSetOfSeedsPassesAndReachesEveryMilestone() {
        var totals = new Tally();

        LongStream.concat(LongStream.rangeClosed(1, 1000), LongStream.of(15_832, 19_418, 48_503, 64_258))
                .parallel()
                .forEach(seed -> {
                    try {
                        totals.addAll(Simulation.run(seed, line -> {}));
                    } catch (RuntimeException e) {
                        throw new AssertionError("replay it with: halyard simulate --seed " + seed, e);
                    }
                });

        assertThat(Milestone.values()).allMatch(milestone -> totals.of(milestone) >= 5, "is reached once in 200 seeds");
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 10; seed++) {
            assertThat(transcriptOf(seed)).isEqualTo(transcriptOf(seed)).isNotEqualTo(transcriptOf(-seed));
        }
    }

    /** Log lines carry their time to the nanosecond, so any difference in scheduling shows. */
    private static List<Object> transcriptOf(long seed) {
        var transcript = new ArrayList<Object>();
        Tally tally = Simulation.run(seed, transcript::add);
        Arrays.stream(Milestone.values()).forEach(milestone -> transcript.add(tally.of(milestone)));
        return transcript;
    }
}
