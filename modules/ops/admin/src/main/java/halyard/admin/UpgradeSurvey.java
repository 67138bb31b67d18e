package halyard.admin;

import halyard.orders.FeatureLevel;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * One look at the feature levels that a venue's nodes know.
 *
 * @param behind the shards that are below this release's level
 * @param obstacles why they can't be raised yet
 */
record UpgradeSurvey(List<List<String>> rows, Set<Integer> behind, Set<String> obstacles, UnheardNodes unheard) {
    private static final Duration LINK_LIMIT = Duration.ofSeconds(10);

    /** A node that has just started listens before it has links, and may lose its first ones. */
    static UpgradeSurvey onceLinked(Supplier<UpgradeSurvey> look) {
        return Wait.poll(LINK_LIMIT, look, survey -> survey.unheard.silent().isEmpty());
    }

    static UpgradeSurvey take(Venue venue, Iterable<Integer> shards) {
        var rows = new ArrayList<List<String>>();
        var obstacles = new LinkedHashSet<String>();
        var behind = new TreeSet<Integer>();
        var heard = new HashSet<String>();
        rows.add(List.of("shard", "site", "level in force", "its engine knows", "all its gateways know"));
        for (int shard : shards) {
            var itsObstacles = new LinkedHashSet<String>();
            int inForce = 0;
            for (Site site : Site.values()) {
                heard.addAll(ReplicaLink.linkedNodes(venue, shard, site));
                ReplicaLink.Levels levels =
                        ReplicaLink.askLevels(venue, shard, site).orElseGet(() -> new ReplicaLink.Levels(0, 0, 0));
                rows.add(List.of(
                        Integer.toString(shard),
                        site.toString(),
                        cell(levels.inForce()),
                        cell(levels.engine()),
                        cell(levels.gateways())));
                inForce = Math.max(inForce, levels.inForce());
                noteObstacles(venue.engineOf(shard, site).name(), levels, itsObstacles);
            }
            if (inForce < FeatureLevel.CURRENT) {
                behind.add(shard);
                obstacles.addAll(itsObstacles);
            }
        }
        UnheardNodes unheard = UnheardNodes.among(behind.isEmpty() ? List.of() : venue.clientNodes(), heard);
        unheard.silent()
                .forEach(node -> obstacles.add("no replica hears " + node
                        + ", which may run an earlier release: mend it, stop it, or take it out of the venue file"));
        return new UpgradeSurvey(rows, behind, obstacles, unheard);
    }

    private static void noteObstacles(String engine, ReplicaLink.Levels levels, Set<String> obstacles) {
        if (levels.engine() < FeatureLevel.CURRENT) {
            obstacles.add(
                    engine + (levels.engine() == 0 ? " doesn't answer this release" : " runs an earlier release"));
        }
        if (levels.gateways() != 0 && levels.gateways() < FeatureLevel.CURRENT) {
            obstacles.add("a gateway or feed node runs an earlier release");
        }
    }

    private static String cell(int level) {
        return level == 0 ? "-" : Integer.toString(level);
    }
}
