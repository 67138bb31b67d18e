package halyard.labcommands;

import halyard.load.Part;
import halyard.orders.Site;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a load one machine's part of a run. Use it as a picocli mixin. */
final class LoadPartOptions {
    private static final Pattern PART = Pattern.compile("(\\d{1,9})/(\\d{1,9})");
    private static final Duration LONGEST_WAIT = Duration.ofDays(1);

    @Option(names = "--site", paramLabel = "SITE", description = "Sends only that site's rows.")
    @Nullable
    Site site;

    @Option(names = "--part", paramLabel = "K/N", description = "Sends the Kth of N shares of those rows.")
    @Nullable
    String part;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When the flow starts on every machine: seconds since 1970, or such as 2030-01-05T09:30:00Z.")
    @Nullable
    String startAt;

    Part part() {
        if (part == null) {
            return new Part(site, 1, 1);
        }
        Matcher numbers = PART.matcher(part);
        if (!numbers.matches()) {
            throw new IllegalArgumentException("--part is K/N, such as 2/4, not '" + part + "'");
        }
        if (startAt == null) {
            throw new IllegalArgumentException("--part needs the --start-at that the other machines have");
        }
        return new Part(site, Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
    }

    @Nullable
    Instant start() {
        if (startAt == null) {
            return null;
        }
        Instant start = parse(startAt);
        if (start.isBefore(Instant.now()) || start.isAfter(Instant.now().plus(LONGEST_WAIT))) {
            throw new IllegalArgumentException(
                    "--start-at must be within the next day, but it is " + start + " and now is " + Instant.now());
        }
        return start;
    }

    private static Instant parse(String time) {
        try {
            return time.matches("\\d{1,15}")
                    ? Instant.ofEpochSecond(Long.parseLong(time))
                    : OffsetDateTime.parse(time).toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "--start-at is seconds since 1970, or a time with its zone such as 2030-01-05T09:30:00Z, not '"
                            + time + "'");
        }
    }
}
