package halyard.venue;

/** Something that trades. Its ID picks its shard. */
public record Instrument(int id, String symbol, Step tick, Step lot) {
    public Instrument(int id, String symbol) {
        this(id, symbol, Step.ONE, Step.ONE);
    }
}
