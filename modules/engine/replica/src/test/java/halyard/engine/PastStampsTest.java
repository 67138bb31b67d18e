package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.journal.Anchor;
import halyard.journal.Journal;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica's stamp for a moment must part what was sequenced before it from what came after. */
class PastStampsTest {
    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());

    @ParameterizedTest
    @ValueSource(longs = {0, -900_000, -3_600_000_000L, 3_600_000_000L})
    void howeverThePrimarysClockIsSet(long jumpMicros) {
        assertAMomentPartsTradesAcross(() -> loopOf(shard.primary()).jumpWallClock(jumpMicros));
    }

    @ParameterizedTest
    @ValueSource(longs = {-900_000, -3_600_000_000L, 3_600_000_000L})
    void howeverAllClocksAreSet(long jumpMicros) {
        assertAMomentPartsTradesAcross(() -> shard.loops.forEach(loop -> loop.jumpWallClock(jumpMicros)));
    }

    private void assertAMomentPartsTradesAcross(Runnable jump) {
        Stamp before = trade("before");
        ShardLink gateway = shard.connect(Site.WEST);
        Moment moment = gateway.tellClock();

        jump.run();
        Stamp after = trade("after");

        assertThat(shard.connect(Site.WEST).stampAt(moment)).isStrictlyBetween(before, after);
    }

    @Test
    void thoughEveryReplicaHasCrashedSince() {
        Stamp before = trade("before");
        Moment moment = nowInNorth();
        Stamp after = trade("after");

        shard.keepsClocks = true;
        restartAll();
        shard.awaitAllServing();

        assertThat(shard.connect(Site.NORTH).stampAt(moment)).isStrictlyBetween(before, after);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whileTheyRecoverFromAPowerCut(boolean losesTimelines) {
        Stamp before = trade("before");
        shard.kill();
        disks.forEach(FakeDisk::losePower);
        if (losesTimelines) {
            disks.forEach(disk -> disk.delete("timeline"));
        }

        restartAll();
        world.runFor(10 * MS);
        Moment moment = nowInNorth();
        shard.awaitAllServing();
        Stamp after = trade("after");

        assertThat(shard.connect(Site.NORTH).stampAt(moment)).isStrictlyBetween(before, after);
    }

    /** The dead primary may have reported that epoch's entries. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEpochIsDatedByItsArrivalIfItTurnsOutFinal(boolean survives) {
        Stamp before = trade("before");
        Journal inWest = shard.replicas.get(Site.WEST.ordinal()).journal();
        loopOf(Site.NORTH).kill();
        shard.await(() -> inWest.lastEpoch() > before.epoch());
        loopOf(Site.SOUTH).kill();
        world.runFor(200 * MS);
        var moment = new Moment(loopOf(Site.WEST).clockId(), loopOf(Site.WEST).nanoTime());
        Anchor brief = inWest.tip();
        assertThat(inWest.knownFinal()).isLessThan(brief.offset());

        shard.restart(Site.NORTH, disks.get(Site.NORTH.ordinal()), ReplicaSettings.tiny());
        if (survives) {
            shard.await(() -> inWest.knownFinal() >= brief.offset());
        }
        shard.restart(Site.SOUTH, disks.get(Site.SOUTH.ordinal()), ReplicaSettings.tiny());
        Stamp after = trade("after");
        assertThat(inWest.rewrites()).isEqualTo(survives ? 0 : 1);

        assertThat(shard.connect(Site.WEST).stampAt(moment).epoch())
                .isEqualTo(survives ? brief.epoch() : before.epoch())
                .isLessThan(after.epoch());
    }

    @Test
    void aMomentBeforeTheReplicasMemoryIsUnknown() {
        trade("before");
        Moment forgotten = nowInNorth();
        trade("after");

        shard.keepsClocks = true;
        shard.kill();
        disks.forEach(disk -> disk.delete("timeline"));
        restartAll();
        Stamp later = trade("later");

        ShardLink gateway = shard.connect(Site.NORTH);
        assertThat(nowInNorth().clockId()).isEqualTo(forgotten.clockId());
        assertThat(gateway.stampAt(forgotten)).isEqualTo(Stamp.NONE);
        assertThat(gateway.stampAt(nowInNorth())).isGreaterThan(later);
    }

    private void restartAll() {
        shard.kill();
        for (Site site : Site.values()) {
            shard.restart(site, disks.get(site.ordinal()), ReplicaSettings.tiny());
        }
    }

    private Moment nowInNorth() {
        return new Moment(loopOf(Site.NORTH).clockId(), loopOf(Site.NORTH).nanoTime());
    }

    private FakeLoop loopOf(Site site) {
        return shard.loops.get(site.ordinal());
    }

    /** Returns after the 200 ms for which a gateway holds a logon. */
    private Stamp trade(String id) {
        shard.awaitAllServing();
        ShardLink follower = shard.connect(shard.primary());
        follower.follow();
        follower.submit(TestShard.order(1, id, Side.BUY, 1, 1));
        shard.await(() -> follower.stamps.containsKey(id));
        world.runFor(200 * MS);
        return follower.stamps.getOrDefault(id, Stamp.NONE);
    }
}
