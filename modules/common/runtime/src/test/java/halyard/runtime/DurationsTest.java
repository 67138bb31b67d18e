package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DurationsTest {
    @Test
    void eachBucketEndsAtItsBound() {
        for (int bucket = 0; bucket < Durations.BUCKETS - 1; bucket++) {
            var durations = new Durations();
            long boundNs = (long) Durations.upperBoundNs(bucket);

            durations.add(boundNs - 1, 2);
            durations.add(boundNs, 3);

            assertThat(durations.weight(bucket)).isEqualTo(2);
            assertThat(durations.weight(bucket + 1)).isEqualTo(3);
            assertThat(durations.sumNs()).isEqualTo(5.0 * boundNs - 2);
        }
    }

    @Test
    void timesFromClocksThatDisagreeFallInTheOuterBuckets() {
        var durations = new Durations();

        durations.add(Long.MIN_VALUE, 1);
        durations.add(Long.MAX_VALUE, 1);

        assertThat(durations.weight(0)).isEqualTo(1);
        assertThat(durations.weight(Durations.BUCKETS - 1)).isEqualTo(1);
    }
}
