package halyard.admin;

/** A command stopped after it had, or may have had, an effect. The message says how to find out. */
public final class UnfinishedException extends RuntimeException {
    public static final int EXIT_STATUS = 5;

    private static final long serialVersionUID = 1;

    public UnfinishedException(String message) {
        super(message);
    }

    UnfinishedException(String message, Throwable cause) {
        super(message, cause);
    }
}
