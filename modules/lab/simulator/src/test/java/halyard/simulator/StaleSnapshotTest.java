package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.BookSnapshot;
import halyard.client.FeedListener;
import halyard.client.FeedUpdate;
import halyard.client.Subscription;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A snapshot that is asked for after an ack must hold that action, as a query's answer does. */
final class StaleSnapshotTest extends Scenario {
    private final List<Long> snapshotPositions = new ArrayList<>();

    @Test
    void westsSnapshotHasWhatNorthHasJustAcked() {
        SimulatedClient reader = connectInWest();
        long acked = trade(north, 1).position();

        askForSnapshot(reader);

        assertThat(snapshotPositions).isNotEmpty().allMatch(position -> position >= acked, "at least " + acked);
    }

    @Test
    void aSiteThatIsCutOffServesNoOldSnapshot() {
        SimulatedClient reader = connectInWest();
        isolate(west);
        long acked = trade(north, 5).position();
        world.runFor(3 * SECOND);

        askForSnapshot(reader);

        assertThat(snapshotPositions).allMatch(position -> position >= acked, "at least " + acked);
    }

    private SimulatedClient connectInWest() {
        SimulatedClient reader = venue.newReader(Site.WEST);
        world.runFor(300 * MS);
        return reader;
    }

    private void askForSnapshot(SimulatedClient reader) {
        reader.core().subscribe(Subscription.WHOLE_VENUE, new FeedListener() {
            @Override
            public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
                snapshotPositions.add(position);
            }

            @Override
            public void onUpdate(FeedUpdate update) {}
        });
        world.runFor(SECOND);
        reader.leave();
    }
}
