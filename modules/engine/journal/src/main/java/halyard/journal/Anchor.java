package halyard.journal;

/**
 * A place between two batches, with all that is needed to go on from there.
 *
 * @param checksum of the batch that ends here
 * @param epoch of that batch
 */
public record Anchor(long offset, int checksum, int epoch) {
    public static final Anchor ORIGIN = new Anchor(0, 0, 0);

    /** Of two journals' ends, the later epoch wins a takeover, and then the longer journal. */
    public boolean beats(int otherEpoch, long otherOffset) {
        return epoch == otherEpoch ? offset > otherOffset : epoch > otherEpoch;
    }
}
