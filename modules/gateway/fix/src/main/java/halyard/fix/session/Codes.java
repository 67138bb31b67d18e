package halyard.fix.session;

import halyard.orders.CancelCause;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;

/** The values that a session gets in the venue's own tags. */
public enum Codes {
    /** The nearest that release 0.2.0 had. A second tag for the exact one would make an engine with its dictionary drop the report. */
    RELEASED,
    /** For a Logon with ExactCodes. */
    EXACT;

    public String of(Outcome outcome) {
        return (this == EXACT ? outcome : outcome.inRelease02()).name();
    }

    public String of(CancelCause cause) {
        return (this == EXACT ? cause : cause.inRelease02()).name();
    }

    public String of(RejectCause cause) {
        return (this == EXACT ? cause : cause.inRelease02()).name();
    }
}
