package halyard.gateway.orders;

import halyard.events.EventReader;
import halyard.gateway.base.RequestListener;
import halyard.gateway.reports.StreamListener;
import halyard.orders.MassCancelResult;

/** Hears the answers to a session's actions and mass cancels. Arguments are valid only during a call. */
public interface OrderListener extends RequestListener, StreamListener {
    /** In place of a report's {@link #onAck}, if that request made it. It gets no other answer. */
    default void onAnswer(long request, EventReader event, IdTexts ids) {
        onAck(event, false);
    }

    /** In place of a repeat's {@link #onAck}, if the ID had been used before that request. */
    default void onRepeat(long request, EventReader event) {
        onAck(event, true);
    }

    /** In place of a repeat's {@link #onAck}, if the ID was new: the session's own report of it is still far off. */
    default void onOriginalAck(long request, EventReader event) {
        onAck(event, true);
    }

    /** In place of a report's {@link #onAck}, if no request that still waits made it. Any with its ID gets another answer. */
    default void onEarlierAck(EventReader event) {
        onAck(event, false);
    }

    /** Whether its client can't tell {@link #onEarlierAck} from the answer to a request with that ID. */
    default boolean takesAnyReportForAnAnswer() {
        return false;
    }

    /** The final answer to a mass cancel. Each order's cancel is an ack in its own session's reports. */
    default void onMassCancelled(long request, MassCancelResult result) {}
}
