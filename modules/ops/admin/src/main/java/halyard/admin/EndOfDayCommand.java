package halyard.admin;

import halyard.orders.MarketStatus;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(name = "end-of-day", description = "Cancels every Day order that rests now. Trading goes on.")
public final class EndOfDayCommand extends RulesCommand {
    @Option(names = "--shard", paramLabel = "N", description = "Only this shard. It may be given several times.")
    Set<Integer> shards = new TreeSet<>();

    @Override
    void run(Venue venue, VenueOperator operator, PrintWriter out) {
        if (!operator.shards().containsAll(shards)) {
            throw new ParameterException(spec.commandLine(), "the shards are 0 to " + (venue.shardCount() - 1));
        }
        var ended = new ConcurrentSkipListSet<Integer>();
        SortedMap<Integer, String> failures =
                operator.endDay(shards.isEmpty() ? operator.shards() : shards, (shard, end) -> {
                    out.println("Shard " + shard + " has ended its day " + end.day() + ". Day orders cancelled: "
                            + end.cancelled() + ".");
                    ended.add(shard);
                });
        ShardJobs.run(ended, shard -> nameMissedCloses(shard, operator, out))
                .forEach((shard, failure) -> out.println("Shard " + shard
                        + " didn't say whether it missed a close, which 'halyard auction show' tells: " + failure));
        if (!failures.isEmpty()) {
            String left =
                    failures.keySet().stream().map(shard -> " --shard " + shard).collect(Collectors.joining());
            throw new ClusterException(
                    failures.values().iterator().next() + "; to finish, run: halyard end-of-day --venue "
                            + forShell(source.path().toAbsolutePath().toString()) + left);
        }
    }

    @Override
    String adviceInDoubt() {
        return "'halyard journal controls' lists the days that each shard has ended";
    }

    /** They don't fail the command, since running it again would end another day. */
    private static void nameMissedCloses(int shard, VenueOperator operator, PrintWriter out) {
        List<Instrument> listed = operator.listedOn(shard, operator.shard(shard).read());
        Map<Integer, MarketStatus> markets = operator.markets(listed);
        for (Instrument each : listed) {
            if (Objects.requireNonNull(markets.get(each.id())).hasMissedClose()) {
                out.println(each.symbol() + " has no closing price: the day ended before its closing call did.");
            }
        }
    }

    private static String forShell(String word) {
        return word.matches("[\\w/.-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
