package halyard.flow;

/** What happens in a {@link Profile}. */
public enum Course {
    /** Trading, and nothing else. */
    STEADY(1),
    /** No trading: every row is an order that rests far from the mid. */
    FILL(1),
    CANCEL_STORM(2),
    RESUBMIT_STORM(2.5),
    SWEEPS(1),
    CANCELS_AND_SWEEPS(2),
    RESUBMITS_AND_SWEEPS(2.5),
    STOPS_AND_ICEBERGS(1),
    MASS_QUOTES(1);

    /** How many times faster the rows come in its storm. */
    final double stormSpeed;

    Course(double stormSpeed) {
        this.stormSpeed = stormSpeed;
    }

    boolean hasStorm() {
        return stormSpeed > 1;
    }
}
