package halyard.history;

/** All hashes that share their first {@code depth} bits with {@code first}. Two ranges are apart, or one holds the other. */
record HashRange(long first, int depth) {
    static final HashRange ALL = new HashRange(0, 0);

    long last() {
        return first + (IdHasher.MAX_HASH >>> depth);
    }

    /** No two ranges have the same. */
    long middle() {
        return upperHalf().first;
    }

    static HashRange around(long middle) {
        long half = Long.lowestOneBit(middle);
        return new HashRange(middle - half, Long.numberOfLeadingZeros(half) - 1);
    }

    boolean includes(long hash) {
        return hash >= first && hash <= last();
    }

    boolean overlaps(HashRange other) {
        return includes(other.first) || other.includes(first);
    }

    HashRange lowerHalf() {
        return new HashRange(first, depth + 1);
    }

    HashRange upperHalf() {
        return new HashRange(lowerHalf().last() + 1, depth + 1);
    }
}
