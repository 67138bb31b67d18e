package halyard.admin;

import halyard.monitor.ShardState;
import halyard.orders.Site;
import halyard.venue.Venue;
import halyard.venue.VenueFolder;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "resume", description = "Lets a halted shard go on with two replicas, at the risk of losing acks.")
public final class ResumeCommand implements Runnable {

    @ArgGroup
    VenueOption source = new VenueOption();

    @Option(names = "--shard", paramLabel = "N", required = true, description = "The halted shard.")
    int shard;

    @Option(names = "--without", paramLabel = "SITE", required = true, description = "The site that is missing.")
    Site missing = Site.NORTH;

    @Option(names = "--accept-loss", description = "Goes ahead. Without it, only the risk is printed.")
    boolean acceptLoss;

    @Mixin
    EraOption era = new EraOption();

    @Option(names = "--stopped", paramLabel = "GATEWAY", split = ",", description = StoppedGateways.OPTION_HELP)
    List<String> stopped = new ArrayList<>();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();

        Venue venue = source.read();
        var operator = new ShardOperator(venue, shard, StoppedGateways.of(stopped, venue));
        out.println(operator.pastOverrides(missing));
        out.println(operator.riskOfResumingWithout(missing));
        if (!acceptLoss) {
            operator.requireKeepersInReach(missing);
            throw new ClusterException("nothing was changed; bring " + missing + " back, or add --accept-loss");
        }
        ShardOperator.Resumed resumed =
                operator.resumeWithout(missing, new UsedEras(VenueFolder.beside(source.path())), era.least);
        ShardState state = resumed.state();
        out.println("The override is in effect: era " + resumed.era() + " has begun without " + missing + ". Keep "
                + missing + "'s folder, which may have the only copy of acked actions.");
        out.println(
                state.primary() == null
                        ? "There is no primary yet, so watch 'halyard status'; " + state
                        : "Shard " + shard + " is led by " + state.primary() + " in epoch " + state.epoch() + ".");
    }
}
