package halyard.venue;

import halyard.orders.Setting;

/** Something that trades. Its ID picks its shard. */
public record Instrument(int id, String symbol, Step tick, Step lot) {
    public Instrument(int id, String symbol) {
        this(id, symbol, Step.ONE, Step.ONE);
    }

    /** Throws {@link IllegalArgumentException} for a bad tick or lot. */
    public static Instrument of(Setting.Listing listing) {
        return new Instrument(
                listing.instrument(), listing.symbol(), Step.parse(listing.tick()), Step.parse(listing.lot()));
    }

    public Setting.Listing toListing() {
        return new Setting.Listing(id, symbol, tick.toString(), lot.toString());
    }
}
