package halyard.gateway.directory;

import halyard.orders.RejectCause;
import java.util.function.Consumer;

/** An instrument or account that this core hasn't heard of. Another site may have acked orders on it all the same. */
public interface UnknownName {
    /**
     * Denies the name if it didn't exist at the time of this call. If it has turned up, or there is no telling in time, the
     * request is worth another try. One of the two listeners hears, perhaps during this call, even if its client has left.
     *
     * @param firm whose share of the places the wait takes
     * @param answerByNs on the loop's clock
     */
    void check(int firm, long answerByNs, Runnable deny, Consumer<RejectCause> retry);
}
