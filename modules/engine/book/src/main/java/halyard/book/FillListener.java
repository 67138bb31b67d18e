package halyard.book;

import halyard.orders.Fill;

/** Hears an action's trades as they are made. */
@FunctionalInterface
public interface FillListener {
    /** The fill is reused after the call. The listener must not call the books. */
    void onFill(Fill fill);
}
