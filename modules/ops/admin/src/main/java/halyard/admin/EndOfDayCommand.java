package halyard.admin;

import halyard.venue.Venue;
import java.io.PrintWriter;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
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
        SortedMap<Integer, String> failures = operator.endDay(
                shards.isEmpty() ? operator.shards() : shards,
                (shard, end) -> out.println("Shard " + shard + " has ended its day " + end.day()
                        + ". Day orders cancelled: " + end.cancelled() + "."));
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

    private static String forShell(String word) {
        return word.matches("[\\w/.-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
