package halyard.testbed;

import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.venue.Instrument;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one load sends, and how much of it is recorded.
 *
 * @param recorded the instruments in the record, or null for all
 */
record Traffic(List<FlowSource> parts, @Nullable Set<Integer> recorded) {
    private static final int ROWS_A_SECOND_PER_PART = 800_000;
    /** Above this, recording every row would make the generator the limit. */
    private static final int FASTEST_RECORDED = 500_000;

    static Traffic whole(FlowSource flow) {
        return new Traffic(List.of(flow), null);
    }

    /** All of it is recorded if that comes to at most {@code checkedActions}, and otherwise a sample of instruments. */
    static Traffic of(Profile profile, double expectedRows, long checkedActions, int shards) {
        int rate = profile.peak().rate();
        List<FlowSource> parts = profile.parts(Math.min(8, (rate - 1) / ROWS_A_SECOND_PER_PART + 1));
        double oneIn =
                Math.max(expectedRows / checkedActions, rate > FASTEST_RECORDED ? 4.0 * rate / FASTEST_RECORDED : 1);
        return new Traffic(
                parts,
                oneIn <= 1 || checkedActions == Economy.CHECK_ALL
                        ? null
                        : sample(profile, (int) Math.ceil(oneIn), shards));
    }

    /** Neighbours are on different shards, so it takes runs of them. A hot instrument alone would be a third of the flow. */
    private static Set<Integer> sample(Profile profile, int oneIn, int shards) {
        List<Instrument> instruments = profile.scope().instruments();
        int stride = Math.max(1, Math.min(oneIn, instruments.size() / shards));
        List<Integer> hot = profile.hotInstruments();
        return IntStream.range(0, instruments.size())
                .filter(index -> index / shards % stride == stride / 2)
                .mapToObj(index -> instruments.get(index).id())
                .filter(id -> !hot.contains(id))
                .collect(Collectors.toSet());
    }
}
