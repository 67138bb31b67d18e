package halyard.client;

/** A request ended without an ack or an answer. {@link #failure} says what may be concluded. */
public final class HalyardException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Failure failure;

    HalyardException(Failure failure) {
        super(failure.reason());
        this.failure = failure;
    }

    public Failure failure() {
        return failure;
    }
}
