package halyard.book;

import halyard.orders.Action;
import halyard.orders.BustedOrders;
import halyard.orders.CancelCause;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Result;
import halyard.orders.StepKind;
import org.jspecify.annotations.Nullable;

/** Hears all that a journal entry makes happen, in order. What it is given is reused after the call. It must not call the books. */
@FunctionalInterface
public interface StepListener {
    void onFill(Fill fill);

    default void onCut(Cut cut) {}

    /** May come amid a large order's first fills, with the result that {@link #onStep} will have. That step has no cuts. */
    default void onForeseen(Action action, Result result) {}

    /** Follows the step's fills and cuts, since its result is known only then. */
    default void onStep(StepKind kind, CancelCause cause, Action action, Result result) {}

    default void onBust(MarketControl.Bust trade, long sequence, @Nullable BustedOrders orders) {}

    default void onNotice(Notice notice) {}
}
