package halyard.labcommands;

import halyard.flow.FlowFile;
import halyard.flow.FlowScope;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "match", description = "Runs an order-flow file through the engine offline, and prints its trades.")
public final class MatchCommand implements Callable<Integer> {
    private final OutputStream out;

    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "CSV, gzipped or not; - reads standard input.")
    private Path file = Path.of("-");

    @Option(names = "--reference", description = "Uses the plain, slow reference book in place of the engine's.")
    private boolean reference;

    /** Bypasses {@code System.out}, which would hide a full disk or a closed pipe. */
    MatchCommand() {
        this(new FileOutputStream(FileDescriptor.out));
    }

    MatchCommand(OutputStream out) {
        this.out = out;
    }

    @Override
    public Integer call() throws IOException {
        PrintWriter err = Objects.requireNonNull(spec).commandLine().getErr();
        try (FlowFile flow = FlowFile.open(
                        file, FlowScope.DEFAULT, (line, cause) -> err.println("line " + line + ": " + cause))
                .remarkingTo(err::println)) {
            var trades = new TradePrinter(out);
            long hashSeed = new SplittableRandom().nextLong();
            var ids = new SeenIds(hashSeed);
            try {
                if (reference) {
                    new ReferenceMatch(trades).run(flow.withAllRules(), ids);
                } else {
                    new EngineMatch(hashSeed, trades).run(flow.withAllRules(), ids);
                }
            } finally {
                trades.flush(); // Trades made before a broken stream still count.
            }
            long skipped = flow.malformedRows();
            if (skipped > 0) {
                err.println("halyard: skipped " + skipped + " malformed " + (skipped == 1 ? "row" : "rows"));
            }
            return skipped == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
