package halyard.flow;

import halyard.orders.Site;
import java.util.function.Predicate;
import org.agrona.collections.Hashing;

/** Some of another flow's rows. */
public final class FilteredFlow implements FlowSource {
    private final FlowSource whole;
    private final Predicate<FlowRow> keeps;

    private FilteredFlow(FlowSource whole, Predicate<FlowRow> keeps) {
        this.whole = whole;
        this.keeps = keeps;
    }

    public static FlowSource ofSite(FlowSource whole, Site site) {
        return new FilteredFlow(whole, row -> row.siteOrDefault() == site);
    }

    /** Splits by account, so that an order and its cancel stay together. The part counts from 0. */
    public static FlowSource ofAccounts(FlowSource whole, int part, int parts) {
        // Not the hash that gives an account its site, or some parts would have none of a site's rows.
        return parts == 1
                ? whole
                : new FilteredFlow(
                        whole, row -> Math.floorMod(Hashing.hash(~(long) row.action.account), parts) == part);
    }

    /** The flow that a source's rows come from. */
    public static FlowSource origin(FlowSource source) {
        return source instanceof FilteredFlow filtered ? origin(filtered.whole) : source;
    }

    @Override
    public boolean next(FlowRow row) {
        while (whole.next(row)) {
            if (keeps.test(row)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        whole.close();
    }
}
