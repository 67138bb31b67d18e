package halyard.orders;

/**
 * A run of epochs that share one history. An operator's override may lose final entries and give their positions out
 * again, so it starts the next era.
 */
public final class Era {
    private static final int EPOCHS = 1_000_000;

    private Era() {}

    public static int of(int epoch) {
        return epoch / EPOCHS;
    }

    /** The first epoch of the era after this epoch's. */
    public static int firstEpochAfter(int epoch) {
        return Math.multiplyExact(of(epoch) + 1, EPOCHS);
    }
}
