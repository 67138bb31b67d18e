package halyard.flow;

import halyard.orders.Action;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** One action of a flow, with when and where to send it. Mutable and reused. */
public final class FlowRow {
    /** An expiry in its terms is on the clock of {@link #timeMicros}. */
    public final Action action = new Action();
    /** If this is an operator's row, the action means nothing. Only {@link FlowFile#withAllRules} gives one. */
    public @Nullable OperatorAction operatorAction;
    /** From the start of the flow; never decreasing. */
    public long timeMicros;
    /** Null if the file leaves it open. */
    public @Nullable Site site;
    /** The row's line in its file, where the header is 1. A profile counts its rows the same way. */
    public long line;
    /** Whether it is known to repeat an earlier row. A file doesn't say. */
    public boolean resubmission;

    /** The row's site, or else North or South, always the same for one account. */
    public Site siteOrDefault() {
        return site != null ? site : action.account % 2 == 0 ? Site.NORTH : Site.SOUTH;
    }
}
