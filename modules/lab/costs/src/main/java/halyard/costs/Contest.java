package halyard.costs;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Two builds do the same slices in turns on one thread, so that whatever else the machine does slows both alike. */
final class Contest {
    private final Costs.Settings settings;
    private final List<Slice> slices;
    private final Contender own;
    private final Contender baseline;

    /** @param slices of one shape */
    Contest(Costs.Settings settings, List<Slice> slices, Path folder) {
        this.settings = settings;
        this.slices = slices;
        var started = onOwnThread(() -> new Contender(settings.baseline(), folder.resolve("baseline")));
        try {
            own = new Contender(settings.build(), folder.resolve("own"));
        } finally {
            baseline = started.join();
        }
        for (int round = 0; round < settings.rounds(); round++) {
            List<Contender> order = round % 2 == 0 ? List.of(own, baseline) : List.of(baseline, own);
            for (Slice slice : slices) {
                order.forEach(contender -> contender.measure(slice));
            }
        }
        own.finish();
        baseline.finish();
    }

    static <T> CompletableFuture<T> onOwnThread(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> new Thread(task, "contest").start());
    }

    Finding findingOf(Stage stage) {
        double[] costs = own.costs(stage.slice, stage.parts());
        double[] others = baseline.costs(stage.slice, stage.parts());
        Ratio ratio = stage.comesInLumps() ? Ratio.ofTotals(costs, others) : Ratio.ofBlocks(costs, others);
        Ratio judged =
                stage == Stage.REPEAT ? Ratio.ofBlocks(costs, own.costs(Slice.ENGINE_BATCHES, stage.parts())) : ratio;
        return new Finding(stage, ratio, judged.value());
    }

    private final class Contender {
        private final Build build;
        private final Trader trader;
        private final Map<Slice, List<long[]>> spent = new EnumMap<>(Slice.class);

        Contender(Build build, Path folder) {
            this.build = build;
            trader = blaming(() -> warmUp(folder));
        }

        void measure(Slice slice) {
            spent.computeIfAbsent(slice, absent -> new ArrayList<>()).add(blaming(() -> slice.sendBy(trader)));
        }

        void finish() {
            blaming(() -> {
                trader.repeatOldest();
                return trader;
            });
        }

        /** For an action, in each round. */
        double[] costs(Slice slice, List<Part> parts) {
            return spent.getOrDefault(slice, List.of()).stream()
                    .mapToDouble(ns -> parts.stream()
                                    .mapToDouble(part -> ns[part.ordinal()])
                                    .sum()
                            / slice.actions())
                    .toArray();
        }

        private Trader warmUp(Path folder) {
            Shape shape = slices.get(0).shape;
            var threads = ManagementFactory.getThreadMXBean();
            Rig rig = build.start(
                    new Rig.Plan(shape.shards, shape.instruments, folder, threads::getCurrentThreadCpuTime));
            long rows = (long) (settings.warmUpRounds() + settings.rounds())
                    * slices.stream().mapToInt(Slice::actions).sum();
            var warm = new Trader(rig, shape, settings.traffic(), settings.seed(), rows);
            for (int round = 0; round < settings.warmUpRounds(); round++) {
                slices.forEach(slice -> slice.sendBy(warm));
            }
            return warm;
        }

        private <T> T blaming(Supplier<T> work) {
            try {
                return work.get();
            } catch (RuntimeException | LinkageError e) {
                throw new IllegalStateException(build.name() + " failed", e);
            }
        }
    }
}
