package halyard.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ExpiryWarningTest {
    @Test
    void itStartsSixtyDaysAheadAndNamesTheRemedy() {
        Instant expiry = Instant.parse("2030-05-01T00:00:00Z");
        var warning = new ExpiryWarning("gw", expiry);

        assertThat(warning.at(expiry.minus(Duration.ofDays(61)))).isEmpty();
        assertThat(warning.at(expiry.minus(Duration.ofDays(60))).orElseThrow())
                .contains("expires at 2030-05-01", "halyard credentials gw");
        assertThat(warning.at(expiry.plusSeconds(1)).orElseThrow()).contains("expired at");
    }
}
