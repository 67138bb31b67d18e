package halyard.admin;

import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Shows how far a rolling upgrade has come, or finishes it.")
public final class UpgradeCommand extends RulesCommand {
    @Option(
            names = "--finish",
            description = "Raises the feature level to this release's. No node can go back after that.")
    boolean finish;

    @Override
    void run(Venue venue, VenueOperator operator, PrintWriter out) {
        if (finish) {
            UnheardNodes.awaitLinks(venue.clientNodes(), () -> heardNodes(venue, operator));
        }
        var rows = new ArrayList<List<String>>();
        var obstacles = new LinkedHashSet<String>();
        var behind = new TreeSet<Integer>();
        Set<String> heard = heardNodes(venue, operator);
        rows.add(List.of("shard", "site", "level in force", "its engine knows", "all its gateways know"));
        for (int shard : operator.shards()) {
            var itsObstacles = new LinkedHashSet<String>();
            int inForce = 0;
            for (Site site : Site.values()) {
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
        unheard.stopped()
                .forEach(node -> out.println(node + " isn't listening. After --finish, it needs this release."));
        String level = "feature level " + FeatureLevel.CURRENT;
        if (!behind.isEmpty() && behind.size() < venue.shardCount()) {
            out.println("Some shards have " + level + " already, so no node can go back.");
        }
        String notReady = level + " must wait: " + String.join("; ", obstacles);
        if (!finish) {
            print(out, rows);
            out.println(
                    behind.isEmpty()
                            ? "This release's " + level + " is in force."
                            : obstacles.isEmpty()
                                    ? "Every running node knows " + level + ". Add --finish to put it in force."
                                    : "This release's " + notReady + ".");
            return;
        }
        if (!obstacles.isEmpty()) {
            throw new ClusterException(notReady + "; nothing was changed");
        }
        for (int shard : behind) {
            new ShardRules(venue, shard, operator.effects())
                    .change(rules -> List.of(new LevelRaise(FeatureLevel.CURRENT)));
        }
        operator.changeShards(operator.shards(), shard -> {
            var history = new ShardHistory(operator.shard(shard));
            new LastPrices(history).restore();
            new DayPositions(history).restore(MarketControl.EVERY);
        });
        out.println("Every shard has " + level + ".");
    }

    @Override
    String adviceInDoubt() {
        return "give --finish again until it succeeds, since it also restores prices and positions";
    }

    private static Set<String> heardNodes(Venue venue, VenueOperator operator) {
        var heard = new HashSet<String>();
        for (int shard : operator.shards()) {
            for (Site site : Site.values()) {
                heard.addAll(ReplicaLink.linkedNodes(venue, shard, site));
            }
        }
        return heard;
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
