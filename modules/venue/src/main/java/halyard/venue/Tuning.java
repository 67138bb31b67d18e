package halyard.venue;

/**
 * The few settings that depend on the machines.
 *
 * @param takeoverTimeoutMs the silence after which a primary counts as lost; other timeouts are multiples of it
 * @param spinMicros how long a thread on the ack path polls after its last work before it sleeps
 * @param idMemoryMb the cap on each replica's memory for client IDs
 * @param journalSegmentMb the size of a journal file
 */
public record Tuning(int takeoverTimeoutMs, int spinMicros, int idMemoryMb, int journalSegmentMb) {
    public static final Tuning DEFAULT = new Tuning(120, 0, 1024, 32);

    public long takeoverTimeoutNs() {
        return takeoverTimeoutMs * 1_000_000L;
    }
}
