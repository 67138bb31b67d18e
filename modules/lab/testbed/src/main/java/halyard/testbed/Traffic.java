package halyard.testbed;

import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.InstrumentSample;
import halyard.flow.Phase;
import halyard.flow.Profile;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one load sends, and how much of it is recorded.
 *
 * @param recorded the instruments in the record, or null for all
 * @param standIn if those get none of the load, a short one like it that can be recorded whole
 */
record Traffic(
        List<FlowSource> parts,
        @Nullable Set<Integer> recorded,
        @Nullable Profile standIn) {
    static final int STAND_IN_SECONDS = 2;

    /** Above this, recording every row would make the generator the limit. */
    private static final int FASTEST_RECORDED = 500_000;

    Traffic(List<FlowSource> parts, @Nullable Set<Integer> recorded) {
        this(parts, recorded, null);
    }

    static Traffic whole(FlowSource flow) {
        return new Traffic(List.of(flow), null);
    }

    /** All of it is recorded if that comes to at most {@code checkedActions}, and otherwise a sample of instruments. */
    static Traffic of(Profile profile, double expectedRows, long checkedActions, int shards) {
        int rate = profile.topRate();
        List<FlowSource> parts = profile.partsOf(0, 1);
        double oneIn =
                Math.max(expectedRows / checkedActions, rate > FASTEST_RECORDED ? 4.0 * rate / FASTEST_RECORDED : 1);
        if (oneIn <= 1 || checkedActions == Economy.CHECK_ALL) {
            return new Traffic(parts, null);
        }
        Set<Integer> sample = profile.hotShare() == 1
                ? Set.of()
                : InstrumentSample.of(profile.scope(), (int) Math.ceil(oneIn), shards, profile.hotInstruments());
        return new Traffic(parts, sample, sample.isEmpty() ? standInFor(profile, checkedActions) : null);
    }

    /** Its seed is its own, or its IDs would all be repeats. So its scope keeps it on the busy instrument. */
    private static Profile standInFor(Profile profile, long checkedActions) {
        int rate = profile.phases().get(0).rate();
        FlowScope busy = profile.scope()
                .withInstruments(profile.scope().instruments().stream()
                        .filter(instrument -> profile.hotInstruments().contains(instrument.id()))
                        .toList());
        return Profile.of(
                        Profile.freshSeed(), new Phase(rate, Math.min(checkedActions, (long) STAND_IN_SECONDS * rate)))
                .withScope(busy)
                .withEvenPace(profile.even());
    }
}
