package halyard.testbed;

import halyard.orders.Site;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The faults in force on a cluster's links.
 *
 * @param dark sites that lost power; starting them again ends that
 * @param cuts directions that someone cut; only healing ends those
 */
public record NetworkFaults(Set<Site> dark, Set<Cut> cuts) {
    static final NetworkFaults NONE = new NetworkFaults(Set.of(), Set.of());

    /** Nothing that {@code from} sends reaches {@code to}. */
    public record Cut(Site from, Site to) {}

    static NetworkFaults read(ClusterPaths paths) {
        return Files.exists(paths.faultsFile()) ? Json.read(paths.faultsFile(), NetworkFaults.class) : NONE;
    }

    boolean blocks(Site from, Site to) {
        return dark.contains(from) || dark.contains(to) || cuts.contains(new Cut(from, to));
    }

    NetworkFaults withDark(Site site) {
        return new NetworkFaults(plus(dark, site), cuts);
    }

    NetworkFaults withPowerBack() {
        return new NetworkFaults(Set.of(), cuts);
    }

    NetworkFaults withCut(Site from, Site to) {
        return new NetworkFaults(dark, plus(cuts, new Cut(from, to)));
    }

    NetworkFaults withIsolated(Site site) {
        NetworkFaults faults = this;
        for (Site other : Site.values()) {
            if (other != site) {
                faults = faults.withCut(site, other).withCut(other, site);
            }
        }
        return faults;
    }

    /** One phrase for each link that is not whole. */
    public List<String> describe() {
        List<String> phrases = new ArrayList<>();
        for (Site from : Site.values()) {
            if (dark.contains(from)) {
                phrases.add(from + " is silent since it was killed");
            }
            for (Site to : Site.values()) {
                boolean back = cuts.contains(new Cut(to, from));
                if (cuts.contains(new Cut(from, to)) && (!back || from.compareTo(to) < 0)) {
                    phrases.add(back ? from + " and " + to + " are cut apart" : from + " can't send to " + to);
                }
            }
        }
        return phrases;
    }

    private static <T> Set<T> plus(Set<T> set, T element) {
        Set<T> more = new LinkedHashSet<>(set);
        more.add(element);
        return more;
    }
}
