package halyard.inspect;

/** A folder is sound, but is or may be behind its shard. */
public final class StaleException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StaleException(String why) {
        super(why, null, false, false);
    }
}
