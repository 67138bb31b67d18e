package halyard.history;

/**
 * A file of the index that a replica wants from a peer: one that covers the log at {@code offset}, and ends by {@code limit}.
 *
 * @param layout stands for all that the two replicas must have alike for the file to be of use
 * @param hash one that a slice must include. For its digest, the {@link HashRange#middle} of its range
 */
public record IndexWish(Kind kind, long layout, long hash, long offset, long limit) {
    /** The order of the constants is sent. */
    public enum Kind {
        SEED,
        RANGES,
        TABLE,
        SLICE,
        // These are for an IndexDigest from the offset to the limit. The answer is sent as a file.
        TABLE_DIGEST,
        SLICE_DIGEST,
        /** For the digest of the stored ranges, wherever they end. */
        RANGES_DIGEST
    }

    public static final IndexWish SEED = new IndexWish(Kind.SEED, 0, 0, 0, 0);

    public boolean isForDigest() {
        return kind == Kind.TABLE_DIGEST || kind == Kind.SLICE_DIGEST || kind == Kind.RANGES_DIGEST;
    }

    static IndexWish forDigestOf(Run run) {
        Kind kind = run.kind == Run.Kind.TABLE ? Kind.TABLE_DIGEST : Kind.SLICE_DIGEST;
        return new IndexWish(kind, layoutOf(run.hasher, run.pageBytes), run.hashes.middle(), run.start, run.end);
    }

    boolean isMetBy(long start, long end) {
        return start <= offset && offset < end && end <= limit;
    }

    boolean isMetBy(Run run) {
        return run.kind == (kind == Kind.TABLE ? Run.Kind.TABLE : Run.Kind.SLICE)
                && layoutOf(run.hasher, run.pageBytes) == layout
                && run.hashes.includes(hash)
                && isMetBy(run.start, run.end);
    }

    static long layoutOf(IdHasher hasher, int pageBytes) {
        return (hasher.seed() * 31 + hasher.usedBits()) * 31 + pageBytes;
    }
}
