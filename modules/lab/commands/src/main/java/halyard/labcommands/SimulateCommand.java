package halyard.labcommands;

import halyard.simulator.Clients;
import halyard.simulator.Milestone;
import halyard.simulator.SimulationFailure;
import halyard.simulator.Tally;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Runs the whole venue under seeded faults on a fake clock, network and disks.")
public final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--seeds",
            description = "How many to run. With 1, the run's log is printed. Default: ${DEFAULT-VALUE}.")
    private long seeds = 1;

    @Option(names = "--max-failures", description = "Stops after this many. Default: ${DEFAULT-VALUE}.")
    private long maxFailures = 20;

    @Option(
            names = "--clients",
            split = ",",
            description = "Who trades: binary, or text for FIX, WebSocket and HTTP. Default: a run with each.")
    private Set<Clients> clients = EnumSet.allOf(Clients.class);

    @Spec
    private @Nullable CommandSpec spec;

    private final AtomicLong started = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();
    private final Tally totals = new Tally();

    @Override
    public Integer call() {
        if (seeds < 1 || maxFailures < 1) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "--seeds and --max-failures must be at least 1");
        }
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(core -> runSeeds());
        for (Milestone milestone : Milestone.values()) {
            System.out.printf("%,13d %s%n", totals.of(milestone), milestone.wording());
        }
        System.out.printf("%,d seeds, %,d failed%n", Math.min(started.get(), seeds), failures.get());
        return failures.get() == 0 ? 0 : 1;
    }

    private void runSeeds() {
        for (long index; failures.get() < maxFailures && (index = started.getAndIncrement()) < seeds; ) {
            run(seed + index);
        }
    }

    private void run(long next) {
        for (Clients each : clients) {
            try {
                totals.addAll(each.run(next, seeds == 1 ? System.out::println : line -> {}));
            } catch (RuntimeException | AssertionError e) {
                report(next, each, e);
                return;
            }
        }
    }

    private void report(long failedSeed, Clients failedClients, Throwable failure) {
        failures.incrementAndGet();
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        if (seeds == 1) {
            cause.printStackTrace();
        }
        System.out.println("seed " + failedSeed + ": with " + failedClients + " clients, "
                + (cause instanceof SimulationFailure ? cause.getMessage() : cause));
    }
}
