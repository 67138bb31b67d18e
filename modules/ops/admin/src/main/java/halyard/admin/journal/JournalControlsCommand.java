package halyard.admin.journal;

import halyard.inspect.ControlExport;
import halyard.inspect.Names;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "controls", description = "Prints halts, limits, blocks and listings as CSV, with who and when.")
final class JournalControlsCommand extends JournalSubcommand {
    @Mixin
    PeriodOptions period = new PeriodOptions();

    @Override
    boolean run() throws IOException {
        period.check(spec.commandLine());
        Replicas replicas = source.replicas();
        Names names = source.names(replicas);
        List<Replica> chosen =
                replicas.wantedShards().stream().map(replicas::best).toList();
        requireCurrent(chosen);
        chosen.forEach(replica -> names.learn(replica.shard()));

        var export = new ControlExport(names, out(), this::note);
        for (Replica replica : chosen) {
            export.write(replica, period.fromMicros, period.toMicros);
        }
        note("Listed " + count(export.count(), "change") + ".");
        return true;
    }
}
