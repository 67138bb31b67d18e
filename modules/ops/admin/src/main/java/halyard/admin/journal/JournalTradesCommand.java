package halyard.admin.journal;

import halyard.inspect.Mark;
import halyard.inspect.Names;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.inspect.TradeExport;
import halyard.venue.Instrument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "trades", description = "Prints trades as CSV, for clearing.")
final class JournalTradesCommand extends JournalSubcommand {
    @Option(
            names = "--after",
            paramLabel = "MARK",
            split = ",",
            converter = MarkConverter.class,
            description = "Goes on from an earlier export, which printed these marks.")
    List<Mark> after = new ArrayList<>();

    @Mixin
    PeriodOptions period = new PeriodOptions();

    @Option(names = "--instrument", paramLabel = "SYMBOL", description = "Only this instrument.")
    @Nullable
    String symbol;

    @Option(
            names = "--unconfirmed",
            description =
                    "Takes the folder as it is, and adds its journal's last trades, which may or may not have been"
                            + " acked. It is for a folder that 'resume' left out.")
    boolean unconfirmed;

    @Override
    boolean run() throws IOException {
        period.check(spec.commandLine());
        Replicas replicas = source.replicas();
        Names names = source.names(replicas);
        Instrument only = symbol == null ? null : names.instrument(symbol);
        // Every shard is found before the first row, so that a missing one can't pass for a quiet one.
        List<Replica> chosen = (only == null ? replicas.wantedShards() : List.of(names.shardOf(only)))
                .stream().map(replicas::best).toList();
        if (unconfirmed) {
            remarkOnAlarms(chosen);
        } else {
            requireCurrent(chosen);
        }
        chosen.forEach(replica -> TradeExport.requireReached(replica, startOf(replica)));

        chosen.forEach(replica -> names.learn(replica.shard()));
        var filter = new TradeExport.Filter(period.fromMicros, period.toMicros, only == null ? 0 : only.id());
        var export = new TradeExport(names, filter, out(), this::note);
        List<Mark> ends = new ArrayList<>();
        for (Replica replica : chosen) {
            ends.add(export.write(replica, startOf(replica), unconfirmed));
        }
        note("Exported " + count(export.count(), "trade")
                + (export.busts() == 0 ? "" : " and " + count(export.busts(), "bust")) + "."
                + (period.toMicros == Long.MAX_VALUE && !unconfirmed
                        ? " To go on from here: --after " + Mark.join(ends)
                        : ""));
        return true;
    }

    private Mark startOf(Replica replica) {
        return after.isEmpty() ? new Mark(replica.shard(), 0, 0) : Mark.of(replica.shard(), after);
    }
}
