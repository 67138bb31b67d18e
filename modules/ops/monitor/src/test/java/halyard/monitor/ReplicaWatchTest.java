package halyard.monitor;

import static halyard.monitor.FakeShard.MS;
import static halyard.monitor.FakeShard.VENUE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ReplicaWatch.Sighting;
import halyard.orders.Site;
import halyard.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaWatchTest {
    private final FakeShard shard = new FakeShard();
    private final FakeLoop loop = shard.newLoop(Site.SOUTH);
    private final ReplicaWatch watch = new ReplicaWatch(VENUE, Site.SOUTH, List.of(0), List.of(Site.values()), loop);

    ReplicaWatchTest() {
        loop.start(started -> watch);
    }

    @Test
    void itFollowsASiteThatGoesSilentAndComesBack() {
        shard.startReplicas();
        assertThat(phases()).containsExactly(Standing.PRIMARY, Standing.BACKUP, Standing.BACKUP);

        shard.world.network().isolate(Site.NORTH.ordinal());
        shard.world.runFor(1500 * MS);
        assertThat(phases()).containsExactly(Standing.UNREACHABLE, Standing.PRIMARY, Standing.BACKUP);
        assertThat(look().get(0).roundTripNs()).isZero();

        shard.world.network().heal();
        shard.world.runFor(3000 * MS);
        assertThat(phases()).containsExactly(Standing.BACKUP, Standing.PRIMARY, Standing.BACKUP);
    }

    @Test
    void itTimesTheLinksAndKeepsThemOpen() {
        shard.startReplicas();
        for (int second = 0; second < 20; second++) {
            assertThat(phases()).doesNotContain(Standing.UNREACHABLE);
            shard.world.runFor(1000 * MS);
        }
        assertThat(look().get(0).roundTripNs()).isBetween(2 * MS, 3 * MS);
        assertThat(look().get(2).roundTripNs()).isBetween(70 * MS, 71 * MS);
    }

    @Test
    void itHasNoLinkWhileNobodyLooks() {
        shard.startScriptedBackup(Site.SOUTH);
        shard.world.runFor(5000 * MS);
        assertThat(shard.scriptedLinks).isEmpty();

        assertThat(phases()).containsExactly(Standing.UNREACHABLE, Standing.BACKUP, Standing.UNREACHABLE);
        shard.world.runFor(ReplicaWatch.IDLE_LIMIT_NS + 1000 * MS);
        assertThat(shard.scriptedLinks).hasSize(1).noneMatch(Link::isOpen);

        assertThat(phases()).contains(Standing.BACKUP);
    }

    private List<Standing> phases() {
        return look().stream().map(seen -> seen.state().phase()).toList();
    }

    private List<Sighting> look() {
        List<Sighting> seen = new ArrayList<>();
        watch.look(seen::addAll);
        assertThat(shard.world.runUntil(() -> !seen.isEmpty(), 1000 * MS)).isTrue();
        return seen;
    }
}
