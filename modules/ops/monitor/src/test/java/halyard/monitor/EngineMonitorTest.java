package halyard.monitor;

import static halyard.monitor.FakeShard.MS;
import static halyard.monitor.FakeShard.VENUE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EngineMonitorTest {
    private final FakeShard shard = new FakeShard();
    private final Routes routes = new Routes("the-key"::equals);

    EngineMonitorTest() {
        shard.newLoop(Site.SOUTH)
                .start(loop -> EngineMonitor.serve(VENUE, VENUE.engines().get(1), loop, routes));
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
    void theRoomInMemoryAndOnDiskShows() {
        shard.startScriptedBackup(Site.SOUTH);

        assertThat(get("/metrics"))
                .contains(
                        "halyard_replica_order_capacity{shard=\"0\",site=\"south\"} 8.0",
                        "halyard_replica_disk_room_bytes{shard=\"0\",site=\"south\"} -100.0");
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
