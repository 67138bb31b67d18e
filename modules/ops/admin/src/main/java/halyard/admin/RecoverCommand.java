package halyard.admin;

import halyard.orders.HistoryCut;
import halyard.orders.Site;
import halyard.venue.Venue;
import halyard.venue.VenueFolder;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "recover",
        description = "Goes on from one site after the other two are lost, at the cost of their last acks.")
public final class RecoverCommand implements Runnable {
    @ArgGroup
    VenueOption source = new VenueOption();

    @Option(names = "--from", paramLabel = "SITE", description = "The site that is left.")
    @Nullable
    Site from;

    @Option(
            names = "--accept-loss",
            description = "Goes ahead, and takes only cancels. Without it, only the loss is printed.")
    boolean acceptLoss;

    @Mixin
    EraOption era = new EraOption();

    @Option(names = "--stopped", paramLabel = "GATEWAY", split = ",", description = StoppedGateways.OPTION_HELP)
    List<String> stopped = new ArrayList<>();

    @Option(names = "--open", description = "Lets a recovered venue take orders.")
    boolean open;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        if (open ? from != null || acceptLoss || era.least != 0 || !stopped.isEmpty() : from == null) {
            throw new ParameterException(spec.commandLine(), "give either --from SITE, or later --open by itself");
        }
        PrintWriter out = spec.commandLine().getOut();
        Venue venue = source.read();
        var recovery = new SiteRecovery(venue, StoppedGateways.of(stopped, venue));
        if (from == null) {
            out.println(
                    recovery.open() == 0 ? "No shard was waiting to be opened." : "Every shard takes orders again.");
        } else {
            recover(recovery, from, out);
        }
    }

    private void recover(SiteRecovery recovery, Site survivor, PrintWriter out) {
        List<SiteRecovery.Remains> surveyed = recovery.survey(survivor);
        if (surveyed.stream().anyMatch(SiteRecovery.Remains::needsRecovery)) {
            printLoss(surveyed, survivor, out);
            if (!acceptLoss) {
                recovery.requireReady(surveyed);
                throw new ClusterException("nothing was changed; bring a lost site back, or add --accept-loss");
            }
        }
        var cuts = new ConcurrentSkipListMap<Integer, HistoryCut>();
        try {
            recovery.recover(surveyed, new UsedEras(VenueFolder.beside(source.path())), era.least, cuts::put);
        } finally {
            printCuts(cuts, out);
        }
        out.println(
                "These shards take cancels, and reject orders. Give lost halts and blocks again, tell the firms, and run 'halyard recover --open'.");
    }

    private static void printLoss(List<SiteRecovery.Remains> surveyed, Site survivor, PrintWriter out) {
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("shard", "last position", "its time", "open orders", "journal bytes heard of beyond it"));
        surveyed.stream()
                .filter(SiteRecovery.Remains::needsRecovery)
                .forEach(remains -> rows.add(row(
                        remains.state().id(),
                        remains.survivor().position(),
                        time(remains.timeMicros().orElse(0)),
                        remains.survivor().openOrders(),
                        remains.survivor().lagBytes())));
        RulesCommand.print(out, rows);
        out.println(
                "That much is safe in " + survivor
                        + ". Any later ack or fill may be lost for good, orders cancelled since may be open again,"
                        + " and sequence numbers and order IDs are given out anew. If the other two sites are only cut off, they are still trading: stop them first.");
        out.flush();
    }

    private static void printCuts(SortedMap<Integer, HistoryCut> cuts, PrintWriter out) {
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("shard", "era", "cut after position", "kept in doubt", "time of the last kept"));
        cuts.forEach((shard, cut) ->
                rows.add(row(shard, cut.era(), cut.position(), cut.positionsInDoubt(), time(cut.keptMicros()))));
        if (!cuts.isEmpty()) {
            RulesCommand.print(out, rows);
        }
    }

    private static List<String> row(Object... cells) {
        return Arrays.stream(cells).map(String::valueOf).toList();
    }

    private static String time(long micros) {
        return micros == 0
                ? "unknown"
                : Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
