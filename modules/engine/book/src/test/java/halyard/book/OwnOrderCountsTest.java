package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.weights.OwnOrderCounts;
import org.junit.jupiter.api.Test;

class OwnOrderCountsTest {
    private final OwnOrderCounts counts = new OwnOrderCounts();

    @Test
    void isNeverTooLowWhileChangesAreQueued() {
        for (int open = 1; open <= 5000; open++) {
            counts.count(7, 1, 1);
            assertThat(counts.mostOf(7, 1)).isGreaterThanOrEqualTo(open);
        }
    }

    @Test
    void isExactOnceItIsPrompt() {
        counts.count(7, 1, 1);
        counts.count(7, 1, 1);
        counts.count(7, 1, -1);
        counts.bePrompt();
        assertThat(counts.mostOf(7, 1)).isEqualTo(1);

        counts.count(7, 1, 1);
        assertThat(counts.mostOf(7, 1)).isEqualTo(2);
        assertThat(counts.mostOf(8, 1)).isZero();
    }
}
