package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotsTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);

    @Test
    void aSubscriberIsSentOneShardsSnapshotAtATime() {
        venue.restElsewhere(9, "rest", 3000);
        RawClient client = venue.logOn(1);

        client.subscribe(true, List.of());
        venue.run(500);

        // Whichever shard gives its fresh position first goes first.
        int first = client.snapshotShards.get(0);
        assertThat(client.snapshotShards)
                .contains(0, 1)
                .isSortedAccordingTo(Comparator.comparing(shard -> shard != first));
    }
}
