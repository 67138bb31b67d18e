package halyard.monitor;

import static halyard.monitor.FakeShard.MS;
import static halyard.monitor.FakeShard.VENUE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.runtime.AckStage;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EngineMonitorTest {
    private final FakeShard shard = new FakeShard();
    private final Routes routes = new Routes("the-key"::equals);

    private final DiskWatch data = new DiskWatch("data");
    private final DiskWatch archive = new DiskWatch("archive");

    EngineMonitorTest() {
        shard.newLoop(Site.SOUTH)
                .start(loop -> EngineMonitor.serve(
                        VENUE, VENUE.engines().get(1), Security.NONE, List.of(data, archive), loop, routes));
    }

    @Test
    void lagThatPutsATakeoverAtRiskShowsAndEndsReadiness() {
        shard.scriptedLagBytes = 16 << 20;
        shard.startScriptedBackup(Site.SOUTH);
        assertThat(get("/readyz")).isEqualTo("ok\n");
        assertThat(get("/metrics"))
                .contains(
                        "halyard_replica_takeover_at_risk{shard=\"0\",site=\"south\"} 0.0",
                        "halyard_replica_phase{phase=\"backup\",shard=\"0\",site=\"south\"} 1.0",
                        "halyard_replica_position{shard=\"0\",site=\"south\"} 42.0");

        shard.scriptedLagBytes++;
        shard.world.runFor(100 * MS);
        assertThat(get("/readyz")).isEqualTo("not ready\n");
        assertThat(get("/metrics")).contains("halyard_replica_takeover_at_risk{shard=\"0\",site=\"south\"} 1.0");
    }

    @Test
    void aRealLoopsCostAndTimesShowWhileItRuns() {
        try (var real = new NettyLoop("timed", 0, failure -> {})) {
            var turned = new CompletableFuture<Boolean>();
            real.start(loop -> {
                loop.time(AckStage.SYNC, true, 1_000_000, 300);
                return nowNs -> turned.complete(true) ? nowNs : Long.MAX_VALUE;
            });
            turned.join();

            assertThat(get("/metrics"))
                    .contains(
                            "halyard_thread_cpu_seconds_total{",
                            "thread=\"timed\"",
                            "role=\"primary\",site=\"south\",stage=\"sync\",le=\"9.17504E-4\"} 0\n",
                            "role=\"primary\",site=\"south\",stage=\"sync\",le=\"0.001048576\"} 300\n");
        }
        assertThat(get("/metrics")).doesNotContain("timed");
    }

    @Test
    void aBackupThatCouldNotLeadForLackOfItsIndexIsNotReady() {
        shard.scriptedLacksIndex = true;
        shard.startScriptedBackup(Site.SOUTH);
        assertThat(get("/readyz")).isEqualTo("not ready\n");

        shard.scriptedLacksIndex = false;
        shard.world.runFor(100 * MS);

        assertThat(get("/readyz")).isEqualTo("ok\n");
    }

    @Test
    void aPledgeShowsWhileItLasts() {
        shard.scriptedIsPledged = true;
        shard.startScriptedBackup(Site.SOUTH);
        assertThat(get("/metrics"))
                .contains(
                        "halyard_replica_pledge{holder=\"north\",shard=\"0\",site=\"south\"} 1.0",
                        "halyard_replica_holds_pledge{shard=\"0\",site=\"south\"} 1.0");

        shard.scriptedIsPledged = false;
        shard.world.runFor(100 * MS);

        assertThat(get("/metrics"))
                .contains("halyard_replica_holds_pledge{shard=\"0\",site=\"south\"} 0.0")
                .doesNotContain("halyard_replica_pledge{");
    }

    @Test
    void theRoomInMemoryAndOnDiskShows() {
        shard.startScriptedBackup(Site.SOUTH);

        assertThat(get("/metrics"))
                .contains(
                        "halyard_replica_order_capacity{shard=\"0\",site=\"south\"} 8.0",
                        "halyard_replica_unordered_ids_total{shard=\"0\",site=\"south\"} 11.0",
                        "halyard_replica_disk_lookups_total{shard=\"0\",site=\"south\"} 12.0",
                        "halyard_replica_disk_room_bytes{shard=\"0\",site=\"south\"} -100.0");
    }

    @Test
    void theTimeLeftFollowsTheLatestPaceAndEndsAtTheDataDisksReserve() {
        shard.startScriptedBackup(Site.SOUTH);
        String labels = "{folder=\"archive\",node=\"" + VENUE.engines().get(1).name() + "\",site=\"south\"} ";
        long minuteNs = 60_000 * MS;
        assertThat(get("/metrics")).doesNotContain("halyard_disk_free_bytes{");

        data.add(0, 90_000, 80_000);
        archive.add(0, 90_000, 80_000);
        archive.add(10 * minuteNs, 90_000, 80_000);
        assertThat(get("/metrics"))
                .contains(
                        "halyard_disk_time_left_seconds" + labels + "+Inf",
                        "halyard_disk_time_left_seconds" + labels.replace("archive", "data") + "0.0");

        archive.add(20 * minuteNs, 90_000, 74_000);
        assertThat(get("/metrics"))
                .contains(
                        "halyard_disk_size_bytes" + labels + "90000.0",
                        "halyard_disk_free_bytes" + labels + "74000.0",
                        "halyard_disk_time_left_seconds" + labels + "7400.0");
    }

    @Test
    void aReplicaThatDoesNotAnswerHasNoNumbers() {
        assertThat(get("/readyz")).isEqualTo("not ready\n");
        assertThat(get("/metrics"))
                .contains("halyard_replica_phase{phase=\"unreachable\",shard=\"0\",site=\"south\"} 1.0")
                .doesNotContain("halyard_replica_lag_bytes{", "halyard_replica_position{");
    }

    @Test
    void aNoteCannotBecomeAnotherMetric() {
        shard.scriptedNote = "a\"} 1\nforged 1";
        shard.startScriptedBackup(Site.SOUTH);
        assertThat(get("/metrics")).contains("note=\"a\\\"} 1\\nforged 1\"").doesNotContain("\nforged");
    }

    private String get(String path) {
        var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
        request.headers().set("Authorization", "Bearer the-key");
        List<Reply> replies = new ArrayList<>();
        routes.answer(request, replies::add);
        assertThat(shard.world.runUntil(() -> !replies.isEmpty(), 1000 * MS)).isTrue();
        return new String(replies.get(0).body(), UTF_8);
    }
}
