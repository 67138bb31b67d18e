package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Side;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** The rest of the world runs on while the primary is inside one turn. */
class LongTurnTest {
    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
    private final Site site = shard.primary();
    private final int epoch = shard.replicas.get(site.ordinal()).epoch();
    private final ShardLink gateway = shard.connect(site);
    private long longestSilenceMicros;

    @Test
    void aPrimaryThatIsBusyKeepsItsShardAndItsGateways() {
        takeOneTurnOver(100, 5 * MS);

        assertThat(shard.replicas).extracting(ShardReplica::epoch).containsOnly(epoch);
        assertThat(longestSilenceMicros).isLessThan(60_000);
    }

    @Test
    void oneThatIsBusyForSecondsDoesNotTakeItsUnreadPeersForLost() {
        int linesBefore = world.logs().size();

        takeOneTurnOver(600, 5 * MS);

        assertThat(world.logs().stream().skip(linesBefore).map(Object::toString))
                .noneMatch(line -> line.contains("stops leading") || line.contains("the link"));
    }

    @Test
    void oneThatIsStuckIsReplaced() {
        takeOneTurnOver(1, 500 * MS);

        assertThat(shard.replicas).allMatch(replica -> replica.epoch() > epoch);
    }

    private void takeOneTurnOver(int orders, long eachNs) {
        gateway.ping();
        world.runFor(100 * MS);
        FakeLoop loop = shard.loops.get(site.ordinal());
        shard.onLoopCall = () -> {
            if (!loop.isPaused() && TestShard.isInside("Admission", "offer")) {
                loop.pause();
                world.runFor(eachNs);
                loop.resume();
                longestSilenceMicros = Math.max(longestSilenceMicros, loop.wallMicros() - gateway.toldMicros);
            }
        };
        for (int i = 0; i < orders; i++) {
            gateway.submit(TestShard.order(1, "id-" + i, Side.SELL, 1, 100));
        }
        world.runFor(10 * MS); // That turn ends this run.
        world.runFor(1500 * MS);
    }
}
