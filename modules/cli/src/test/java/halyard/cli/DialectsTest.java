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
import halyard.venue.Firm;
import halyard.venue.Service;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(240)
@Tag("timed")
class DialectsTest {
    @ParameterizedTest
    @ValueSource(strings = {"websocket", "http"})
    void aLoadThroughATakeoverKeepsEveryPromise(String via, @TempDir Path parent) throws IOException {
        try (var scratch = new ScratchCluster(parent, via, new ClusterPlan(2, null, null, null))) {
            LocalCluster cluster = scratch.cluster();
            cluster.up(LocalCluster.DEFAULT_PATIENCE);
            Path record = parent.resolve("record");
            LoadSettings settings = settings(cluster, via, record);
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

    @Test
    void aRecordOverWebSocketPassesOverAnInstrumentThatTheVenueFileLacks(@TempDir Path parent) throws IOException {
        try (var scratch = new ScratchCluster(parent, "listed", new ClusterPlan(1, null, null, null))) {
            LocalCluster cluster = scratch.cluster();
            cluster.up(LocalCluster.DEFAULT_PATIENCE);
            Run.of(
                            "instrument",
                            "list",
                            "ACME",
                            "--tick",
                            1,
                            "--lot",
                            1,
                            "--dir",
                            cluster.folder().path())
                    .succeeds();
            buyAcme(cluster);
            Path record = parent.resolve("record");
            Profile profile = Profile.of(1, Phase.of(100, 2)).withScope(FlowScope.of(cluster.venue()));

            LoadReport report = new LoadRun(settings(cluster, "websocket", record), profile.source())
                    .run(progress -> buyAcme(cluster));

            assertThat(report.problems()).isEmpty();
            assertThat(report.acked()).isEqualTo(200);
            assertThat(Checker.check(record, CheckSettings.standard()).violations())
                    .isEmpty();
        }
    }

    private static LoadSettings settings(LocalCluster cluster, String via, Path record) {
        return new LoadSettings(cluster.venue(), cluster.folder()::keyOf)
                .via(Dialect.named(via))
                .warmUp(false)
                .threads(1)
                .sessionsPerSite(1)
                .silence(Duration.ofSeconds(3))
                .record(record);
    }

    private static void buyAcme(LocalCluster cluster) {
        Firm firm = cluster.venue().firms().get(0);
        String order = "{'account':%d,'instrument':'ACME','client_id':'%s','side':'buy','quantity':1,'price':1}"
                .formatted(firm.firstAccount(), UUID.randomUUID());
        var request = HttpRequest.newBuilder(URI.create(
                        "http://" + cluster.venue().gateways().get(0).services().get(Service.HTTP) + "/v1/orders"))
                .header("Authorization", "Bearer " + cluster.folder().keyOf(firm))
                .POST(HttpRequest.BodyPublishers.ofString(order.replace('\'', '"')))
                .build();
        HttpClient client = HttpClient.newHttpClient();
        HttpResponse<String> answer;
        do {
            answer = client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join();
        } while (answer.headers().firstValue("Retry-After").isPresent());
        assertThat(answer.body()).contains("rested");
    }
}
