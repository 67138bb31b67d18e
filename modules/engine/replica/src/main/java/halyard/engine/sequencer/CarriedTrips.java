package halyard.engine.sequencer;

import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl.PullQuotes;
import java.util.Arrays;
import java.util.List;

/** On the primary: journals other shards' trips once, though every gateway offers them. It queues none, since they come again. */
final class CarriedTrips {
    private final Sequencer sequencer;
    /** By source, the last that was journaled in this epoch. */
    private final long[] journaled;

    CarriedTrips(Sequencer sequencer, int shardCount) {
        this.sequencer = sequencer;
        journaled = new long[shardCount];
    }

    void journal(List<PullQuotes> pulls) {
        for (PullQuotes pull : pulls) {
            if (pull.source() >= journaled.length) {
                throw new MalformedDataException("there is no shard " + pull.source());
            }
            if (!sequencer.hasRoom(true)) {
                return;
            }
            if (pull.trip() > journaled[pull.source()]) {
                journaled[pull.source()] = pull.trip();
                sequencer.append(pull);
            }
        }
    }

    void onEpochEnded() {
        Arrays.fill(journaled, 0);
    }
}
