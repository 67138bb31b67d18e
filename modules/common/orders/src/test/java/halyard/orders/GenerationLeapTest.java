package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GenerationLeapTest {
    @Test
    void aLeapStopsAtWhatAClientMayGiveAndNeverFalls() {
        long limit = 1L << 62;

        assertThat(Generation.leapFrom(limit - 1)).isEqualTo(limit);
        assertThat(Generation.leapFrom(limit + 7)).isEqualTo(limit + 7);
    }
}
