package halyard.floor;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.orders.Sharding;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** When each site's records leave, and for which journal. Both sites share one, so that their bursts come together. */
final class Schedule {
    private final FloorSettings settings;
    private final LongArrayList timesNs = new LongArrayList();
    private final IntArrayList journals = new IntArrayList();
    private long startNs;

    Schedule(FloorSettings settings) {
        this.settings = settings;
        if (settings.bursty()) {
            drawFromProfile();
        }
    }

    /** The first caller's time is everyone's start. */
    synchronized long start(long nowNs) {
        startNs = startNs == 0 ? nowNs : startNs;
        return startNs;
    }

    long timeNs(long index) {
        return settings.bursty()
                ? timesNs.getLong((int) index)
                : (long) (index * 1e9 * Layout.SITES.size() / settings.rate());
    }

    int journal(long index) {
        return settings.bursty() ? journals.getInt((int) index) : (int) (index % settings.journals());
    }

    private void drawFromProfile() {
        Phase phase = Phase.of(settings.rate(), settings.warmUpSeconds() + settings.seconds());
        try (FlowSource flow = Profile.of(Profile.freshSeed(), phase).source()) {
            var row = new FlowRow();
            for (long count = 0; flow.next(row); count++) {
                if (count % Layout.SITES.size() == 0) {
                    timesNs.addLong(row.timeMicros * 1000);
                    journals.addInt(Sharding.shardOf(row.action.instrument, settings.journals()));
                }
            }
        }
    }
}
