package halyard.testbed;

import halyard.orders.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * How long a shard made nothing final after North's loss, by the other engines' logs. The load's own gap can read short,
 * since late acks from before the loss restart its clock.
 */
record Resumption(LocalCluster cluster, int shard, Instant lost) {
    /** NaN if acks have not resumed. */
    double tookMs() {
        return Stream.of(Site.SOUTH, Site.WEST)
                .flatMap(this::linesOf)
                .filter(line -> line.contains(" shard-" + shard + " acks resume"))
                .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
                .filter(lost::isBefore)
                .min(Comparator.naturalOrder())
                .map(resumed -> Duration.between(lost, resumed).toNanos() / 1e6)
                .orElse(Double.NaN);
    }

    private Stream<String> linesOf(Site site) {
        try {
            return Files.readAllLines(cluster.folder().paths().log(cluster.engineIn(site))).stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
