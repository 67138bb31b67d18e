package halyard.labcommands;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Bounds the record of a long load. Use it as a picocli mixin. */
final class CheckBudgetOption {
    @Option(
            names = "--check-actions",
            paramLabel = "N",
            description =
                    "A longer load records only some instruments. Default: all in a scenario, and 40 million in the bench.")
    @Nullable
    Long actions;

    long orElse(long usual) {
        return Objects.requireNonNullElse(actions, usual);
    }
}
