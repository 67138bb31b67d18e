package halyard.labcommands;

import halyard.load.ReportMerge;
import halyard.load.Summary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "merge", description = "Merges the reports of one run's client machines.", sortOptions = false)
final class LoadMergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "REPORT", arity = "1..*", description = "Each machine's report.")
    List<Path> reports = List.of();

    @Option(names = "--report", paramLabel = "F", description = "Writes the merged report there, as JSON.")
    @Nullable
    Path merged;

    @Option(names = "--from", paramLabel = "S", description = "Sums up only the rows scheduled from this second on.")
    @Nullable
    Double from;

    @Option(names = "--to", paramLabel = "S", description = "Sums up only the rows scheduled before this second.")
    @Nullable
    Double to;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        long fromMs = from == null ? 0 : Math.round(from * 1000);
        long toMs = to == null ? Long.MAX_VALUE : Math.round(to * 1000);
        if (fromMs < 0 || toMs <= fromMs) {
            throw new ParameterException(spec.commandLine(), "--from must be 0 or more, and --to later");
        }
        var merge = new ReportMerge(reports);
        if (merged != null) {
            for (Path report : reports) {
                if (Files.exists(merged) && Files.isSameFile(report, merged)) {
                    throw new ParameterException(spec.commandLine(), "--report would overwrite " + report);
                }
            }
            Files.writeString(merged, merge.toJson());
        }
        Summary summary = from == null && to == null ? merge.summary() : merge.summary(fromMs, toMs);
        summary.lines().forEach(spec.commandLine().getOut()::println);
        merge.problems().forEach(problem -> spec.commandLine().getErr().println("halyard: " + problem));
        return merge.problems().isEmpty() ? 0 : 1;
    }
}
