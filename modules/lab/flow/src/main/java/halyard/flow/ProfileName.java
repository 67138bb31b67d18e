package halyard.flow;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The built-in profiles. */
public enum ProfileName {
    NORMAL,
    SPIKE,
    SURGE,
    FILL,
    CANCEL_STORM,
    RESUBMIT_STORM,
    SWEEPS,
    CANCELS_AND_SWEEPS,
    RESUBMITS_AND_SWEEPS,
    ONE_INSTRUMENT,
    MARKET_MAKERS,
    RETAIL,
    INSTITUTIONS,
    STOPS_AND_ICEBERGS,
    MASS_QUOTES;

    /** For a command's help, which needs a constant. */
    public static final String ALL = "normal, spike, surge, fill, cancel-storm, resubmit-storm, sweeps,"
            + " cancels-and-sweeps, resubmits-and-sweeps, one-instrument, market-makers, retail, institutions,"
            + " stops-and-icebergs or mass-quotes";

    private static final long FILL_ORDERS = 1_000_000;

    public static ProfileName of(String name) {
        return Arrays.stream(values())
                .filter(each -> each.toString().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the profile must be " + ALL + ", not '" + name + "'"));
    }

    /** Those that trade at the rate of the spike throughout. */
    public static List<ProfileName> spikes() {
        return Arrays.stream(values())
                .filter(each -> each != NORMAL && each != SURGE && each != FILL)
                .toList();
    }

    /** For the default venue. */
    public Profile profile(long seed) {
        Phase calm = Phase.of(Profile.NORMAL_RATE, 10);
        Profile spike = Profile.of(seed, Phase.of(Profile.SPIKE_RATE, 90));
        return switch (this) {
            case NORMAL -> Profile.of(seed, Phase.of(Profile.NORMAL_RATE, 60));
            case SPIKE -> spike;
            case SURGE -> Profile.of(seed, calm, spike.peak(), calm);
            case FILL -> Profile.fill(seed, FILL_ORDERS);
            case CANCEL_STORM -> spike.withCourse(Course.CANCEL_STORM);
            case RESUBMIT_STORM -> spike.withCourse(Course.RESUBMIT_STORM);
            case SWEEPS -> spike.withCourse(Course.SWEEPS);
            case CANCELS_AND_SWEEPS -> spike.withCourse(Course.CANCELS_AND_SWEEPS);
            case RESUBMITS_AND_SWEEPS -> spike.withCourse(Course.RESUBMITS_AND_SWEEPS);
            case ONE_INSTRUMENT -> spike.withHotShare(1);
            case MARKET_MAKERS ->
                spike.withMix(Mix.MARKET_MAKERS).withUuidShare(0).withHotShare(0.1);
            case STOPS_AND_ICEBERGS -> spike.withCourse(Course.STOPS_AND_ICEBERGS);
            case MASS_QUOTES -> MARKET_MAKERS.profile(seed).withCourse(Course.MASS_QUOTES);
            case RETAIL -> spike.withMix(Mix.RETAIL).withUuidShare(1);
            case INSTITUTIONS ->
                spike.withMix(Mix.INSTITUTIONS).withUuidShare(0).withHotShare(0);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
