package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import halyard.shardprotocol.StampTimeline.Sighting;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EarlySightingsTest {
    @Test
    void aLongCatchUpKeepsFewSightingsButItsFirstAndLast() {
        var early = new EarlySightings();
        long batches = 5000;
        for (long batch = 1; batch <= batches; batch++) {
            early.add(batch, new Sighting(batch, new Stamp(2, batch * 2000)));
        }

        long[] kept = LongStream.rangeClosed(1, batches)
                .filter(batch -> early.confirm(batch, 2, batch * 2000) != null)
                .toArray();

        assertThat(kept).hasSize(StampTimeline.MAX_SIGHTINGS).startsWith(1).endsWith(batches);
    }
}
