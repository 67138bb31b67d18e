package halyard.cli;

import halyard.simulator.Simulation;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Runs the whole venue under seeded faults on a fake clock, network and disks.")
final class SimulateCommand implements Callable<Integer> {
    private static final int MAX_REPORTED = 20;

    @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--seeds",
            description = "How many to run. With 1, the run's log is printed. Default: ${DEFAULT-VALUE}.")
    private long seeds = 1;

    private final AtomicLong failures = new AtomicLong();

    @Override
    public Integer call() {
        long verified =
                LongStream.range(seed, seed + seeds).parallel().map(this::run).sum();
        System.out.printf("%,d seeds, %,d failed, %,d actions verified%n", seeds, failures.get(), verified);
        return failures.get() == 0 ? 0 : 1;
    }

    private long run(long each) {
        try {
            return Simulation.run(each, seeds == 1 ? System.out::println : line -> {});
        } catch (RuntimeException | AssertionError e) {
            if (seeds == 1) {
                e.printStackTrace();
            }
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            if (failures.incrementAndGet() <= MAX_REPORTED) {
                System.out.println("seed " + each + ": " + cause);
            }
            return 0;
        }
    }
}
