package halyard.journal;

/** Whose data a folder holds. */
public record ReplicaIdentity(long venueId, int shardCount, int shard, int site) {
    @Override
    public String toString() {
        return "venue %016x, shard %d of %d, site %d".formatted(venueId, shard, shardCount, site);
    }
}
