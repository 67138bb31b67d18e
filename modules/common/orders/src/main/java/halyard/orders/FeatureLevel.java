package halyard.orders;

/**
 * Which rules turn a journal's entries into events. The journal says from where each level holds, so that what an
 * earlier release wrote replays to the same bytes. A level has the number of the folder format that brought it.
 */
public final class FeatureLevel {
    public static final int FIRST = 4;

    /** Orders have a {@link Trail}. */
    public static final int TRAILS = 5;

    /** The result of a cancel or reduce has its order's price and quantity. */
    public static final int DESCRIBED_ORDERS = 6;

    /** The books have a clock and last prices, which order terms and {@link MarketControl}s need. */
    public static final int MARKETS = DESCRIBED_ORDERS;

    /** An era's start leaves a {@link HistoryCut}. */
    public static final int CUTS = 6;

    /** What this release's start records name. */
    public static final int CURRENT = 6;

    private FeatureLevel() {}
}
