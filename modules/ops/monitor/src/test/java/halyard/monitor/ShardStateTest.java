package halyard.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.monitor.ReplicaState.Standing;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardStateTest {
    @Test
    void aDeposedPrimaryThatDoesNotKnowItYetIsNotReported() {
        ReplicaState deposed = replica(Site.NORTH, Standing.PRIMARY, 3);
        ReplicaState west = replica(Site.WEST, Standing.BACKUP, 4);

        assertThat(ShardState.of(0, List.of(deposed, replica(Site.SOUTH, Standing.PRIMARY, 4), west))
                        .primary())
                .isEqualTo(Site.SOUTH);
        assertThat(ShardState.of(0, List.of(deposed, ReplicaState.unreachable(Site.SOUTH, "paused"), west))
                        .primary())
                .isNull();
    }

    @Test
    void aPrimaryThatOnlyItsBackupsHearIsOutOfReachAndNotGone() {
        ReplicaState north = ReplicaState.unreachable(Site.NORTH, "another address");
        ReplicaState west = replica(Site.WEST, Standing.SEEKING, 3);

        assertThat(ShardState.of(0, List.of(north, replica(Site.SOUTH, Standing.BACKUP, 3), west))
                        .hasPrimaryOutOfReach())
                .isTrue();
        assertThat(ShardState.of(0, List.of(north, replica(Site.SOUTH, Standing.SEEKING, 3), west))
                        .hasPrimaryOutOfReach())
                .isFalse();
    }

    private static ReplicaState replica(Site site, Standing phase, int epoch) {
        return new ReplicaState(site, phase, epoch, 1, 0, 0, 0, 0, 0, 0, 0, false, null, null, "");
    }
}
