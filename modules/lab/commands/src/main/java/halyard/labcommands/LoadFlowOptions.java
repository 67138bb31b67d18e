package halyard.labcommands;

import halyard.flow.FlowScope;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options that say which flow a load sends. Use it as a picocli mixin. */
final class LoadFlowOptions {
    @Option(names = "--flow", paramLabel = "FILE", description = "An order-flow file, or - for standard input.")
    @Nullable
    Path file;

    @Option(names = "--profile", paramLabel = "NAME", description = "A generated flow: " + ProfileName.ALL + ".")
    @Nullable
    String profile;

    @Option(names = "--rate", paramLabel = "N", description = "The profile's peak, in actions a second.")
    @Nullable
    Integer rate;

    @Option(names = "--seconds", paramLabel = "S", description = "The length of the profile's peak.")
    @Nullable
    Double seconds;

    @Option(names = "--rows", paramLabel = "N", description = "The same as a number of rows.")
    @Nullable
    Long rows;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "The profile's seed. Default: a fresh one, since a used seed repeats its IDs.")
    @Nullable
    Long seed;

    @Option(
            names = "--uuid-share",
            paramLabel = "X",
            description = "The share of the profile's accounts that use random UUIDs as IDs.")
    @Nullable
    Double uuidShare;

    @Option(
            names = "--hot-share",
            paramLabel = "X",
            description = "The share of the profile's new orders that go to its hot instrument.")
    @Nullable
    Double hotShare;

    @Option(names = "--even", description = "Spaces the profile's actions equally, with no bursts.")
    boolean even;

    void check(CommandLine command) {
        if ((file == null) == (profile == null)) {
            throw new ParameterException(command, "give either --flow or --profile");
        }
        if (seconds != null && rows != null) {
            throw new ParameterException(command, "give --seconds or --rows, not both");
        }
        if (file != null
                && (even
                        || Stream.of(rate, seconds, rows, seed, uuidShare, hotShare)
                                .anyMatch(Objects::nonNull))) {
            throw new ParameterException(
                    command,
                    "--rate, --seconds, --rows, --seed, --uuid-share, --hot-share and --even shape a --profile; a --flow takes --speed");
        }
    }

    /** Machines that share a start time draw the same seed from it. */
    Profile profile(FlowScope scope, @Nullable Instant start) {
        long fresh = start == null
                ? Profile.freshSeed()
                : new SplittableRandom(start.toEpochMilli()).nextInt(Integer.MAX_VALUE);
        Profile shape = Profile.named(Objects.requireNonNull(profile), seed == null ? fresh : seed)
                .withScope(scope)
                .withEvenPace(even);
        shape = rate == null ? shape : shape.withRate(rate);
        shape = seconds == null ? shape : shape.withSeconds(seconds);
        shape = rows == null ? shape : shape.withRows(rows);
        shape = hotShare == null ? shape : shape.withHotShare(hotShare);
        return uuidShare == null ? shape : shape.withUuidShare(uuidShare);
    }
}
