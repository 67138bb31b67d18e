package halyard.admin;

import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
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
        Supplier<UpgradeSurvey> look = () -> UpgradeSurvey.take(venue, operator.shards());
        UpgradeSurvey survey = finish ? UpgradeSurvey.onceLinked(look) : look.get();
        Set<Integer> behind = survey.behind();
        Set<String> obstacles = survey.obstacles();
        survey.unheard()
                .stopped()
                .forEach(node -> out.println(node + " isn't listening. After --finish, it needs this release."));
        String level = "feature level " + FeatureLevel.CURRENT;
        if (!behind.isEmpty() && behind.size() < venue.shardCount()) {
            out.println("Some shards have " + level + " already, so no node can go back.");
        }
        String notReady = level + " must wait: " + String.join("; ", obstacles);
        if (!finish) {
            print(out, survey.rows());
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
        new NoteCopier(operator).copy();
        operator.changeShards(operator.shards(), shard -> {
            var history = new ShardHistory(operator.shard(shard));
            new LastPrices(history).restore();
            new DayPositions(history).restore(MarketControl.EVERY);
        });
        out.println("Every shard has " + level + ".");
    }

    @Override
    String adviceInDoubt() {
        return "give --finish again until it succeeds, since it also restores prices, positions and FIX sessions";
    }
}
