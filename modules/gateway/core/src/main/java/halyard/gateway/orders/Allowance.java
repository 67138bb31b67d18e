package halyard.gateway.orders;

import halyard.gateway.base.SharedLimits;
import java.util.concurrent.atomic.AtomicLong;

/** One session's rate limit, and the loans from it that this core has made. */
final class Allowance {
    /** See {@link SharedLimits#allowanceOf}. */
    final AtomicLong wholeNs;

    long costNs;
    long loans;
    long endedLoans;

    Allowance(AtomicLong wholeNs) {
        this.wholeNs = wholeNs;
    }
}
