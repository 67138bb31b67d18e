package halyard.testbed;

import halyard.flow.FlowSource;
import halyard.flow.InstrumentSample;
import halyard.flow.Profile;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one load sends, and how much of it is recorded.
 *
 * @param recorded the instruments in the record, or null for all
 */
record Traffic(List<FlowSource> parts, @Nullable Set<Integer> recorded) {
    /** Above this, recording every row would make the generator the limit. */
    private static final int FASTEST_RECORDED = 500_000;

    static Traffic whole(FlowSource flow) {
        return new Traffic(List.of(flow), null);
    }

    /** All of it is recorded if that comes to at most {@code checkedActions}, and otherwise a sample of instruments. */
    static Traffic of(Profile profile, double expectedRows, long checkedActions, int shards) {
        int rate = profile.topRate();
        List<FlowSource> parts = profile.partsOf(0, 1);
        double oneIn =
                Math.max(expectedRows / checkedActions, rate > FASTEST_RECORDED ? 4.0 * rate / FASTEST_RECORDED : 1);
        return new Traffic(
                parts,
                oneIn <= 1 || checkedActions == Economy.CHECK_ALL
                        ? null
                        : InstrumentSample.of(
                                profile.scope(), (int) Math.ceil(oneIn), shards, profile.hotInstruments()));
    }
}
