package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.venue.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
    @Test
    void aNodeWithARaisedTimeoutIsStillHeardInTimeByOneWithTheDefault() {
        var old = new Timeouts(Tuning.DEFAULT.takeoverTimeoutNs());
        var raised = new Timeouts(Duration.ofSeconds(60).toNanos());

        assertThat(raised.heartbeatNs()).isLessThan(old.pollNs());
        assertThat(raised.statusNs()).isLessThan(old.takeoverNs());
        assertThat(raised.relaxedSyncNs() + raised.heartbeatNs()).isLessThan(old.lagNs());
    }
}
