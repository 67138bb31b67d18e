package halyard.check;

/** The file is not a whole, undamaged record, so nothing can be concluded from it. */
public final class BadRecordException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRecordException(String message) {
        super(message);
    }
}
