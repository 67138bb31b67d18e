package halyard.admin;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Runs a job for each of some shards, all at once. One shard's failure doesn't stop or delay the others. */
final class ShardJobs {
    private ShardJobs() {}

    /** Returns why each that failed did so, by shard. */
    static SortedMap<Integer, String> run(Collection<Integer> shards, Consumer<Integer> job) {
        Map<Integer, CompletableFuture<Void>> jobs = new LinkedHashMap<>();
        for (int shard : shards) {
            jobs.put(
                    shard,
                    CompletableFuture.runAsync(() -> job.accept(shard), task -> new Thread(task, "operator").start()));
        }
        var failures = new TreeMap<Integer, String>();
        jobs.forEach((shard, running) -> {
            try {
                running.join();
            } catch (CompletionException e) {
                failures.put(
                        shard,
                        String.valueOf(
                                Objects.requireNonNullElse(e.getCause(), e).getMessage()));
            }
        });
        return failures;
    }
}
