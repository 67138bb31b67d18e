package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UncrossPaceTest {
    private final UncrossPace pace = new UncrossPace();
    private long work;

    @Test
    void roundsGrowOnEmptyBooksAndShrinkToWhatAMatcherTakesQuickly() {
        int tenth = UncrossPace.WORK_OF_A_ROUND / 10;

        assertThat(IntStream.of(0, 0, 0, 0, 0, tenth, tenth, 1_000_000, 1_000_000, 0)
                        .map(this::round))
                .containsExactly(8, 16, 32, 64, 128, 128, 10, 10, 1, 1);
    }

    @Test
    void theNextCommandStartsSmallAgain() {
        round(0);
        round(0);
        pace.onAllMatched(work);

        assertThat(round(0)).isEqualTo(8);
    }

    private int round(int workOfEach) {
        int count = 0;
        for (; pace.hasRoom(); count++) {
            pace.onJournaled();
            work += workOfEach;
        }
        pace.onAllMatched(work);
        return count;
    }
}
