package halyard.venue;

/** Something that trades. Its ID picks its shard. */
public record Instrument(int id, String symbol) {}
