package halyard.history;

/** One number that covers every block of a history, in order. It starts at 0. */
public final class EventDigest {
    private EventDigest() {}

    public static long after(long digest, int blockChecksum) {
        return (digest ^ blockChecksum) * 0x9E3779B97F4A7C15L + 1;
    }
}
