package halyard.journal;

/** Whose data a folder holds. */
public record ReplicaIdentity(long venueId, int shardCount, int shard, int site) {
    /** Names the venue and the shard in the files that all sites share. It is odd, and older formats have 0 there. */
    public long shardMark() {
        return (((venueId ^ (venueId >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L + shardCount) * 0xC2B2AE3D27D4EB4FL
                                + shard)
                        * 2
                + 1;
    }

    @Override
    public String toString() {
        return "venue %016x, shard %d of %d, site %d".formatted(venueId, shard, shardCount, site);
    }
}
