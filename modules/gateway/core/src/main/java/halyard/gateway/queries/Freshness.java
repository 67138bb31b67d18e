package halyard.gateway.queries;

import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** Hears of a position that covers all that a shard had acked, in any site, when it was asked for. */
public interface Freshness {
    /** The firm whose share of the places the question takes. */
    default int payer(int askersFirm) {
        return askersFirm;
    }

    void onConfirmed(long position);

    /** No second replica confirmed a position in time. */
    void onUnconfirmed(RejectCause cause, @Nullable Site trySite);
}
