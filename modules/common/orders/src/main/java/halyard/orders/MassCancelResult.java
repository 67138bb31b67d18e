package halyard.orders;

import java.util.List;

/**
 * The final answer to a {@link MassCancel}: none of the orders that it covered is open any more.
 *
 * @param repeat whether every shard had had it before, so that this is its first outcome told again
 */
public record MassCancelResult(List<Shard> shards, boolean repeat) {
    /**
     * One shard's part.
     *
     * @param start its position; it covers the orders that were sequenced before that
     * @param end the position by which all of those were gone
     * @param epoch of that position
     */
    public record Shard(int shard, long start, long end, int epoch, long cancelled) {}

    public MassCancelResult {
        shards = List.copyOf(shards);
    }

    /** How many orders it cancelled. */
    public long cancelled() {
        return shards.stream().mapToLong(Shard::cancelled).sum();
    }
}
