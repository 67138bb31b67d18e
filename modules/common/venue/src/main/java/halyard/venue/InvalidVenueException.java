package halyard.venue;

/** A venue file can't be used. The message names the line or key, and the cause. */
public final class InvalidVenueException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    final transient Spot spot;

    InvalidVenueException(String message) {
        this(message, Spot.TOP);
    }

    InvalidVenueException(String message, Spot spot) {
        super(message);
        this.spot = spot;
    }
}
