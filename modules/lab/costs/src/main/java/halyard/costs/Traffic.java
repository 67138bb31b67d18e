package halyard.costs;

import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import java.util.Locale;

/** The flows that costs are measured on. In each, a few instruments are far busier than the rest, and the heat moves halfway. */
public enum Traffic {
    /** Mostly quotes and their cancels. */
    QUOTES(ProfileName.SPIKE),
    TRADES(ProfileName.RETAIL),
    REPLACES(ProfileName.MARKET_MAKERS),
    /** Quotes, in books that have been filled first. */
    DEEP(ProfileName.SPIKE),
    /** Quotes whose IDs are all UUIDs. */
    UUIDS(ProfileName.SPIKE);

    private final ProfileName profile;

    Traffic(ProfileName profile) {
        this.profile = profile;
    }

    FlowSource source(Shape shape, long seed, long rows) {
        Profile usual = profile.profile(seed);
        // One shard's instruments keep the rates that they have in the whole venue.
        double others = (1 - usual.hotShare()) * shape.instruments / Shape.GATEWAYS.instruments;
        return usual.withScope(scopeOf(shape))
                .withHotShare(usual.hotShare() / (usual.hotShare() + others))
                .withUuidShare(this == UUIDS ? 1 : usual.uuidShare())
                .withRate(shape.rate)
                .withRows(rows)
                .source();
    }

    /** The orders that rest before the flow of so many rows begins. */
    FlowSource fill(Shape shape, long seed, long rows) {
        return this == DEEP
                ? Profile.fill(seed, rows / 4).withScope(scopeOf(shape)).source()
                : row -> false;
    }

    private static FlowScope scopeOf(Shape shape) {
        return FlowScope.DEFAULT.withInstruments(FlowScope.DEFAULT.instruments().subList(0, shape.instruments));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
