package halyard.admin.journal;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

/** The times between which an export lies. Use it as a picocli mixin. */
final class PeriodOptions {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "From this time on: 2027-01-05 (midnight UTC) or 2027-01-05T09:30:00+01:00.")
    long fromMicros = Long.MIN_VALUE;

    @Option(names = "--to", paramLabel = "TIME", converter = TimeConverter.class, description = "Before this time.")
    long toMicros = Long.MAX_VALUE;

    void check(CommandLine command) {
        if (fromMicros >= toMicros) {
            throw new ParameterException(command, "--from must be before --to");
        }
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
