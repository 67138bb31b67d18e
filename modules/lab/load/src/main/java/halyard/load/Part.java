package halyard.load;

import halyard.flow.FilteredFlow;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.orders.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one client machine sends of a flow: the rows of its site, shared among that site's machines.
 *
 * @param site null if the machine sends rows of every site
 * @param number from 1
 */
public record Part(@Nullable Site site, int number, int count) {
    public static final int MAX_COUNT = 1000;
    public static final Part WHOLE = new Part(null, 1, 1);

    public Part {
        if (count > MAX_COUNT || number < 1 || number > count) {
            throw new IllegalArgumentException(
                    "a part is K/N with K from 1 to N, and N at most " + MAX_COUNT + ", not " + number + "/" + count);
        }
    }

    public List<FlowSource> of(Profile profile) {
        return profile.partsOf(number - 1, count).stream().map(this::ofSite).toList();
    }

    public List<FlowSource> of(FlowSource file) {
        return List.of(ofSite(FilteredFlow.ofAccounts(file, number - 1, count)));
    }

    /** Whether this machine is the one that reads the feed in a site. */
    boolean subscribesIn(Site place) {
        return number == 1 && (site == null || site == place);
    }

    @Override
    public String toString() {
        return (site == null ? "" : site + " ") + number + "/" + count;
    }

    private FlowSource ofSite(FlowSource source) {
        return site == null ? source : FilteredFlow.ofSite(source, site);
    }
}
