package halyard.cli;

import picocli.CommandLine.Option;

/** Bounds the record of a long load. Use it as a picocli mixin. */
final class CheckBudgetOption {
    @Option(
            names = "--check-actions",
            paramLabel = "N",
            description = "A longer load records only some instruments. Default: ${DEFAULT-VALUE}")
    long actions = 40_000_000;
}
