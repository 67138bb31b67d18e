package halyard.admin.journal;

import halyard.inspect.Names;
import halyard.inspect.PastBook;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.venue.Instrument;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(name = "book", description = "Prints an instrument's open orders as of a sequence number, as CSV.")
final class JournalBookCommand extends JournalSubcommand {
    @Option(names = "--instrument", paramLabel = "SYMBOL", required = true, description = "Whose book.")
    String symbol = "";

    @Option(names = "--sequence", paramLabel = "N", description = "The book after this action. Default: the latest.")
    long sequence = PastBook.LATEST;

    @Override
    boolean run() throws IOException {
        if (sequence < 0) {
            throw new ParameterException(spec.commandLine(), "--sequence must be 0 or more");
        }
        Replicas replicas = source.replicas();
        Names names = source.names(replicas);
        Instrument instrument = names.instrument(symbol);
        Replica replica = replicas.best(names.shardOf(instrument));
        // A past book too: a resume may have given its sequence numbers to other actions.
        refuseIfDiverged(List.of(replica));
        refuseIfBehind(List.of(replica));
        var book = new PastBook(replica, instrument, sequence, this::note);
        book.write(names, out());
        note(book.toString());
        return true;
    }
}
