package halyard.admin.journal;

import halyard.inspect.Names;
import halyard.inspect.OrderTrace;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.orders.ClientId;
import halyard.venue.Instrument;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(name = "trace", description = "Prints every event in one order's life, as CSV.")
final class JournalTraceCommand extends JournalSubcommand {
    @Option(names = "--instrument", paramLabel = "SYMBOL", required = true, description = "The order's instrument.")
    String symbol = "";

    @Option(names = "--account", paramLabel = "A", description = "Its account, with --id.")
    @Nullable
    Integer account;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "Its client ID, or that of a cancel, reduce or replace of it.")
    @Nullable
    String id;

    @Option(names = "--order", paramLabel = "N", description = "Or its public number, as in the feed and in 'book'.")
    @Nullable
    Long order;

    @Override
    boolean run() throws IOException {
        if ((account == null) != (id == null) || (id == null) == (order == null)) {
            throw new ParameterException(spec.commandLine(), "name the order with --account and --id, or with --order");
        }
        Replicas replicas = source.replicas();
        Names names = source.names(replicas);
        Instrument instrument = names.instrument(symbol);
        Replica replica = replicas.best(names.shardOf(instrument));
        refuseIfDiverged(List.of(replica));
        refuseIfBehind(List.of(replica));
        var trace = new OrderTrace(replica, instrument, names, this::note);
        trace.write(
                account != null && id != null
                        ? new OrderTrace.Name(account, ClientId.of(id))
                        : trace.nameOf(Objects.requireNonNull(order)),
                out());
        return true;
    }
}
