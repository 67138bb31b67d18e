package halyard.costs;

import halyard.runtime.FolderTree;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Compares two builds' stages, and holds the ratios to their budgets. See journal/costs.md. */
public final class Costs {
    /** A round has one of each {@link Slice}. */
    public record Settings(Build build, Build baseline, List<Stage> stages, Traffic traffic, long seed, int rounds) {
        int warmUpRounds() {
            return rounds / 2;
        }
    }

    private Costs() {}

    /** Prints the table, and returns the budgets that were not met. It throws at a wrong answer. */
    public static List<String> run(Settings settings, Path parent, PrintWriter out) throws IOException {
        Map<Shape, Contest> contests = hold(settings, parent);
        List<Finding> findings = settings.stages().stream()
                .map(stage ->
                        Objects.requireNonNull(contests.get(stage.slice.shape)).findingOf(stage))
                .toList();
        out.println(Finding.HEADING);
        findings.forEach(finding -> out.println(finding.row()));
        out.println(findings.stream().map(Finding::pair).collect(Collectors.joining(" ", "RESULT ", "")));
        return findings.stream().flatMap(finding -> finding.problem().stream()).toList();
    }

    private static Map<Shape, Contest> hold(Settings settings, Path parent) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "costs-");
        Map<Shape, CompletableFuture<Contest>> running = new HashMap<>();
        try {
            for (Shape shape : Shape.values()) {
                if (settings.stages().stream().anyMatch(stage -> stage.slice.shape == shape)) {
                    Path own = folder.resolve("shards-" + shape.shards);
                    running.put(shape, Contest.onOwnThread(() -> new Contest(settings, Slice.of(shape), own)));
                }
            }
            CompletableFuture.allOf(running.values().toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            FolderTree.delete(folder);
        }
        Map<Shape, Contest> contests = new HashMap<>();
        running.forEach((shape, contest) -> contests.put(shape, contest.join()));
        return contests;
    }
}
