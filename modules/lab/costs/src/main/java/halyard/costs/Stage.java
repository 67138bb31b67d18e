package halyard.costs;

import java.util.List;
import java.util.Locale;

/** What is measured, and the most that it may cost as a share of its cost in {@link Baseline#RELEASE}. */
public enum Stage {
    GATEWAY(260.0 / 723, Slice.GATEWAY_BATCHES, Part.GATEWAYS),
    /** All the turns that a lone action takes, in and out. */
    TURN(260.0 / 723, Slice.LONE_ACTIONS, Part.GATEWAYS),
    SEQUENCER(400.0 / 682, Slice.ENGINE_BATCHES, Part.SEQUENCER),
    STANDBY(100.0 / 157, Slice.ENGINE_BATCHES, Part.STANDBY),
    MATCHER(500.0 / 781, Slice.ENGINE_BATCHES, Part.MATCHER),
    /** Its budget is a share of what a new action costs the same threads of the same build. */
    REPEAT(1, Slice.REPEATS, Part.SEQUENCER, Part.MATCHER),
    INDEXER(300.0 / 699, Slice.ENGINE_BATCHES, Part.INDEXER),
    /** It has no budget, and shows work that was only moved. */
    HELPERS(Double.POSITIVE_INFINITY, Slice.ENGINE_BATCHES, Part.HELPERS);

    final double budget;
    final Slice slice;
    final List<Part> parts;

    Stage(double budget, Slice slice, Part... parts) {
        this.budget = budget;
        this.slice = slice;
        this.parts = List.of(parts);
    }

    /** Most slices have none of such a stage's work, so a median would miss it. */
    public boolean comesInLumps() {
        return this == INDEXER || this == HELPERS;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
