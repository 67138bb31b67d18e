package halyard.costs;

import halyard.orders.Action;
import org.jspecify.annotations.Nullable;

/** One action, and its first ack. */
final class Call {
    /** What an ack says, and each repeat of it must say too. */
    record Answer(
            long position,
            int outcome,
            long sequence,
            long orderId,
            long openQuantity,
            long filledQuantity,
            int fills) {}

    final Action action = new Action();

    @Nullable
    Answer answer;
}
