package halyard.admin;

import halyard.monitor.ShardState;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "handover", description = "Moves the primary of one shard, or of each in turn, to a site.")
public final class HandoverCommand implements Runnable {
    @ArgGroup
    VenueOption source = new VenueOption();

    @Option(names = "--shard", paramLabel = "N", description = "Default: every shard.")
    @Nullable
    Integer shard;

    @Option(names = "--to", paramLabel = "SITE", required = true, description = "The site that is to lead.")
    Site to = Site.NORTH;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        Venue venue = source.read();
        IntStream shards = shard == null ? IntStream.range(0, venue.shardCount()) : IntStream.of(shard);
        var effects = new Effects();
        effects.run(() -> shards.forEach(id -> handOver(venue, id, effects)), "'halyard status' shows who leads");
    }

    private void handOver(Venue venue, int id, Effects effects) {
        ShardState state = new ShardOperator(venue, id).handOver(to, effects);
        spec.commandLine().getOut().println(describe(state));
    }

    static String describe(ShardState led) {
        return "Shard " + led.id() + " is led by " + led.primary() + " in epoch " + led.epoch() + ".";
    }
}
