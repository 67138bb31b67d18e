package halyard.flow;

import halyard.orders.Corridor;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's row does to an instrument.
 *
 * @param value a reference's price, or a corridor's width in basis points
 */
public record OperatorAction(
        Kind kind, int instrument, @Nullable Corridor corridor, long value) {
    /** The words of the action column. */
    public enum Kind {
        CALL,
        /** Ends a call at its price, whatever the corridors say. */
        UNCROSS,
        /** Sets the last price and the static reference. */
        REFERENCE,
        CORRIDOR
    }
}
