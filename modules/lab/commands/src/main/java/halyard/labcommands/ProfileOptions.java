package halyard.labcommands;

import halyard.flow.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that adjust a built-in load profile. Use it as a picocli mixin. */
final class ProfileOptions {
    @Option(names = "--rate", paramLabel = "N", description = "Actions a second at the profile's peak.")
    @Nullable
    Integer rate;

    @Option(names = "--seconds", paramLabel = "S", description = "How long the peak lasts.")
    @Nullable
    Double seconds;

    @Option(names = "--rows", paramLabel = "N", description = "How many actions the peak has, instead of --seconds.")
    @Nullable
    Long rows;

    @Option(names = "--seed", paramLabel = "N", description = "Picks the flow and its client IDs. Default: random.")
    long seed = Profile.freshSeed();

    @Option(names = "--uuid-share", paramLabel = "X", description = "The share of accounts whose IDs are random UUIDs.")
    @Nullable
    Double uuidShare;

    @Option(names = "--even", description = "Spaces the profile's actions equally, with no bursts.")
    boolean even;

    Profile profile(String name) {
        if (seconds != null && rows != null) {
            throw new IllegalArgumentException("give --seconds or --rows, not both");
        }
        Profile profile = Profile.named(name, seed).withEvenPace(even);
        if (uuidShare != null) {
            profile = profile.withUuidShare(uuidShare);
        }
        if (rate != null) {
            profile = profile.withRate(rate);
        }
        if (seconds != null) {
            profile = profile.withSeconds(seconds);
        }
        return rows == null ? profile : profile.withRows(rows);
    }
}
