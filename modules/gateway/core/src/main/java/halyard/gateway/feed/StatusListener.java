package halyard.gateway.feed;

import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hears of instruments' trading status. It must not call back into the session, and hears nothing once that has ended. */
public interface StatusListener {
    /** The answer, by rising instrument. It reflects every change that was final when it was asked for. */
    void onStatuses(List<InstrumentStatus> statuses);

    /** In a watch, each change after the answer, with the status that it leaves. */
    default void onChange(InstrumentStatus status, StatusChange change) {}

    /** In place of the answer. It is worth another try. */
    void onFailed(RejectCause cause, @Nullable Site trySite);
}
