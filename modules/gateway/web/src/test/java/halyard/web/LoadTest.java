package halyard.web;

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
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadTest extends VenueTest {
    @ParameterizedTest
    @ValueSource(strings = {"websocket", "http"})
    void aLoadThroughATakeoverKeepsEveryPromise(String via, @TempDir Path folder) throws IOException {
        Path record = folder.resolve("record");
        var settings = new LoadSettings(venue.venue(), firm -> "key-" + firm.id())
                .via(Dialect.named(via))
                .warmUp(false)
                .threads(1)
                .sessionsPerSite(1)
                .silence(Duration.ofSeconds(3))
                .record(record);
        Profile profile = Profile.of(Profile.freshSeed(), Phase.of(500, 2)).withScope(FlowScope.of(venue.venue()));
        Site leader = Site.owning(
                north.place(100, "CENT", via, "buy", "1", "market").get("epoch").asInt());
        var frozen = new AtomicBoolean();

        LoadReport report = new LoadRun(settings, profile.source()).run(progress -> {
            if (progress.acked() > 100 && !frozen.getAndSet(true)) {
                venue.freeze(leader);
            }
        });
        venue.thaw();
        venue.awaitPrimaries();

        assertThat(report.problems()).isEmpty();
        assertThat(report.acked()).isEqualTo(1000);
        assertThat(report.retries()).isPositive();
        assertThat(Checker.check(record, CheckSettings.standard()).violations()).isEmpty();
    }
}
