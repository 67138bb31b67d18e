package halyard.admin;

import halyard.orders.Era;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The operator's word on which eras have been used. Use it as a picocli mixin. */
final class EraOption {
    /** Eras never go down, so some are left for later. */
    private static final int MAX_GIVEN_ERA = Era.of(Integer.MAX_VALUE) - 100;

    @Spec(Spec.Target.MIXEE)
    CommandSpec spec = CommandSpec.create();

    /** 0 unless it is given. */
    int least;

    @Option(
            names = "--era",
            paramLabel = "N",
            description = "An era above all that have been used. It is needed only when asked for.")
    void set(int era) {
        if (era < 1 || era > MAX_GIVEN_ERA) {
            throw new ParameterException(spec.commandLine(), "--era must be from 1 to " + MAX_GIVEN_ERA);
        }
        least = era;
    }
}
