package halyard.costs;

import java.util.List;
import java.util.Locale;

/** What is measured, and the most that it may cost as a share of its cost in {@link Baseline#RELEASE}. */
public enum Stage {
    GATEWAY(260.0 / 723, Slice.GATEWAY_BATCHES),
    /** All the turns that a lone action takes, in and out. */
    TURN(260.0 / 723, Slice.LONE_ACTIONS),
    SEQUENCER(400.0 / 682, Slice.ENGINE_BATCHES),
    STANDBY(100.0 / 157, Slice.ENGINE_BATCHES),
    /** All the turns that a lone action takes on the near sites' sequencer threads, whose other shards are idle. */
    CREWS(0.64, Slice.LONE_ACTIONS),
    MATCHER(500.0 / 781, Slice.ENGINE_BATCHES),
    /** Its budget is a share of what a new action costs the same threads of the same build. */
    REPEAT(1, Slice.REPEATS),
    INDEXER(300.0 / 699, Slice.ENGINE_BATCHES),
    /** It has no budget, and shows work that was only moved. */
    HELPERS(Double.POSITIVE_INFINITY, Slice.ENGINE_BATCHES);

    final double budget;
    final Slice slice;

    Stage(double budget, Slice slice) {
        this.budget = budget;
        this.slice = slice;
    }

    List<Part> parts() {
        return switch (this) {
            case GATEWAY, TURN -> List.of(Part.GATEWAYS);
            case SEQUENCER -> List.of(Part.SEQUENCER);
            case STANDBY -> List.of(Part.STANDBY);
            case CREWS -> List.of(Part.SEQUENCER, Part.STANDBY);
            case MATCHER -> List.of(Part.MATCHER);
            case REPEAT -> List.of(Part.SEQUENCER, Part.MATCHER);
            case INDEXER -> List.of(Part.INDEXER);
            case HELPERS -> List.of(Part.HELPERS);
        };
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
