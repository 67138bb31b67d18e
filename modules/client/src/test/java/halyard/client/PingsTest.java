package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PingsTest {
    private static final long MS = 1_000_000;

    @Test
    void aRecentRequestPutsAPingOffUntilAnIntervalAfterIt() {
        var pings = new Pings(0);
        pings.onRequest(200 * MS);

        assertThat(pings.yieldsToARequest(250 * MS)).isTrue();
        assertThat(pings.nextNs()).isEqualTo(450 * MS);
        assertThat(pings.yieldsToARequest(450 * MS)).isFalse();
    }
}
