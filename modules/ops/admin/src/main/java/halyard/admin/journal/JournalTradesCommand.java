package halyard.admin.journal;

import halyard.inspect.Mark;
import halyard.inspect.Names;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.inspect.TradeExport;
import halyard.venue.Instrument;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

@Command(name = "trades", description = "Prints trades as CSV, for clearing.")
final class JournalTradesCommand extends JournalSubcommand {
    @Option(
            names = "--after",
            paramLabel = "MARK",
            split = ",",
            converter = MarkConverter.class,
            description = "Goes on from an earlier export, which printed these marks.")
    List<Mark> after = new ArrayList<>();

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "From this time on: 2027-01-05 (midnight UTC) or 2027-01-05T09:30:00+01:00.")
    long fromMicros = Long.MIN_VALUE;

    @Option(names = "--to", paramLabel = "TIME", converter = TimeConverter.class, description = "Before this time.")
    long toMicros = Long.MAX_VALUE;

    @Option(names = "--instrument", paramLabel = "SYMBOL", description = "Only this instrument.")
    @Nullable
    String symbol;

    @Override
    boolean run() throws IOException {
        if (fromMicros >= toMicros) {
            throw new ParameterException(spec.commandLine(), "--from must be before --to");
        }
        Replicas replicas = source.replicas();
        Names names = source.names(replicas);
        Instrument only = symbol == null ? null : names.instrument(symbol);
        // Every shard is found before the first row, so that a missing one can't pass for a quiet one.
        List<Replica> chosen = (only == null ? replicas.wantedShards() : List.of(names.shardOf(only)))
                .stream().map(replicas::best).toList();
        requireCurrent(chosen, toMicros);
        chosen.forEach(replica -> TradeExport.requireReached(replica, startOf(replica)));

        chosen.forEach(replica -> names.learn(replica.shard()));
        var filter = new TradeExport.Filter(fromMicros, toMicros, only == null ? 0 : only.id());
        var export = new TradeExport(names, filter, out(), this::note);
        List<Mark> ends = new ArrayList<>();
        for (Replica replica : chosen) {
            ends.add(export.write(replica, startOf(replica)));
        }
        note("Exported " + count(export.count(), "trade") + "."
                + (toMicros == Long.MAX_VALUE ? " To go on from here: --after " + Mark.join(ends) : ""));
        return true;
    }

    private Mark startOf(Replica replica) {
        return after.isEmpty() ? new Mark(replica.shard(), 0, 0) : Mark.of(replica.shard(), after);
    }

    static final class TimeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                OffsetDateTime time = text.contains("T")
                        ? OffsetDateTime.parse(text)
                        : LocalDate.parse(text).atStartOfDay().atOffset(ZoneOffset.UTC);
                return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
            } catch (DateTimeParseException e) {
                throw new TypeConversionException(
                        "write a date as 2027-01-05, or a time with its zone as 2027-01-05T09:30:00Z, not '" + text
                                + "'");
            }
        }
    }
}
