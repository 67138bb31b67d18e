package halyard.book.risk;

/** Delivers each account's position once, as it was when the view was opened, in the way of an {@link halyard.book.resting.OrderView}. */
public interface PositionView {
    /** Looks at up to {@code budget} more. Returns true, and ends the view, once nothing more will be delivered. */
    boolean advance(int budget);
}
