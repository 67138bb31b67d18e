package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.check.CheckSettings;
import halyard.check.Checker;
import halyard.flow.FlowScope;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.LoadRun;
import halyard.load.LoadSettings;
import halyard.load.dialect.Dialect;
import halyard.orders.Site;
import halyard.testbed.ClusterPlan;
import halyard.testbed.LocalCluster;
import halyard.testbed.ScratchCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(240)
class DialectsTest {
    @ParameterizedTest
    @ValueSource(strings = {"websocket", "http"})
    void aLoadThroughATakeoverKeepsEveryPromise(String via, @TempDir Path parent) throws IOException {
        try (var scratch = new ScratchCluster(parent, via, new ClusterPlan(2, null, null, null))) {
            LocalCluster cluster = scratch.cluster();
            cluster.up(LocalCluster.DEFAULT_PATIENCE);
            Path record = parent.resolve("record");
            var settings = new LoadSettings(cluster.venue(), cluster.folder()::keyOf)
                    .via(Dialect.named(via))
                    .warmUp(false)
                    .threads(1)
                    .sessionsPerSite(1)
                    .silence(Duration.ofSeconds(3))
                    .record(record);
            Profile profile =
                    Profile.of(Profile.freshSeed(), Phase.of(500, 2)).withScope(FlowScope.of(cluster.venue()));
            Site leader = Objects.requireNonNull(cluster.shards().get(0).primary());
            String engine = cluster.venue().engines().stream()
                    .filter(each -> each.site() == leader && each.shards().contains(0))
                    .findFirst()
                    .orElseThrow()
                    .name();
            var paused = new AtomicBoolean();

            LoadReport report = new LoadRun(settings, profile.source()).run(progress -> {
                if (progress.acked() > 100 && !paused.getAndSet(true)) {
                    cluster.pause(engine);
                }
            });
            cluster.resume(engine);

            assertThat(report.problems()).isEmpty();
            assertThat(report.acked()).isEqualTo(1000);
            assertThat(report.retries()).isPositive();
            assertThat(Checker.check(record, CheckSettings.standard()).violations())
                    .isEmpty();
        }
    }
}
