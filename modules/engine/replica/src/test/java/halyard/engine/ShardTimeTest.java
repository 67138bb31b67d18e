package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.RejectCause;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.Phase;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrong clocks and stalls do to a shard's time. */
class ShardTimeTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long HOUR_MICROS = 3600 * SECOND_MICROS;

    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());
    private final Loop rightClock = world.newLoop("right", 0);

    @ParameterizedTest
    @EnumSource(Site.class)
    void oneFastClockExpiresNoOrder(Site wrong) {
        rest("dated", 600);

        jump(HOUR_MICROS, wrong);
        runSeconds(5);
        rest("later", 600);

        assertThat(openOrders()).hasSize(2);
    }

    @Test
    void norDoesItWhileASiteIsDown() {
        rest("dated", 600);
        shard.loops.get(Site.SOUTH.ordinal()).kill();
        runSeconds(2);

        jump(HOUR_MICROS, Site.NORTH);
        runSeconds(5);

        assertThat(openOrders()).hasSize(1);
    }

    @Test
    void norDoesAReplicaThatStartsWithItAndThenLeads() {
        rest("dated", 600);
        shard.restart(Site.SOUTH, disks.get(Site.SOUTH.ordinal()), ReplicaSettings.tiny());
        jump(HOUR_MICROS, Site.SOUTH);
        shard.awaitAllServing();

        shard.loops.get(Site.NORTH.ordinal()).kill();
        runSeconds(5);

        assertThat(shard.connect(Site.SOUTH).openOrders()).hasSize(1);
    }

    @Test
    void gatewaysAreToldTheTimeOfTheStamps() {
        jump(HOUR_MICROS, Site.NORTH);
        ShardLink link = shard.connect(Site.NORTH);
        link.idle(1);

        assertThat(rightClock.wallMicros() - link.toldMicros).isBetween(-SECOND_MICROS, SECOND_MICROS);
    }

    @Test
    void oneSlowClockKeepsNoOrderAliveAfterARestart() {
        rest("dated", 8);
        jump(-HOUR_MICROS, Site.WEST);
        shard.loops.get(Site.NORTH.ordinal()).kill();
        runSeconds(3);
        shard.keepsClocks = true;
        shard.restart(Site.SOUTH, disks.get(Site.SOUTH.ordinal()), ReplicaSettings.tiny());
        runSeconds(7);

        assertThat(shard.connect(Site.SOUTH).openOrders()).isEmpty();
    }

    @Test
    void norDoesOneAfterTheShardHasLongBeenIdle() {
        rest("dated", 312);
        jump(-200 * SECOND_MICROS, Site.WEST);
        runSeconds(300);
        shard.loops.get(Site.NORTH.ordinal()).kill();
        runSeconds(3);
        shard.keepsClocks = true;
        shard.restart(Site.SOUTH, disks.get(Site.SOUTH.ordinal()), ReplicaSettings.tiny());
        runSeconds(10);

        assertThat(shard.connect(Site.SOUTH).openOrders()).isEmpty();
        assertThat(world.logs().toString()).doesNotContain("only peer's differ");
    }

    @ParameterizedTest
    @CsvSource({"WEST, -600", "SOUTH, -600", "WEST, 600", "SOUTH, 600"})
    void norDoesOneAfterTheOnlyTwoReplicasHaveBothRestarted(Site wrong, int errorSeconds) {
        rest("due", 30);
        rest("not-due", 300);
        stopForAMinuteAndLoseNorth(wrong, errorSeconds);
        ShardLink link = shard.connect(primary());
        link.follow();

        link.submit(TestShard.order(2, "taker", Side.SELL, 1, 100));
        link.idle(1);

        assertThat(toldErrorMicros()).isBetween(-SECOND_MICROS, SECOND_MICROS);
        assertThat(link.matched).contains("taker");
        assertThat(openOrders()).hasSize(1);
    }

    @Test
    @KnownBug("corrected-stamp-seconds-fast-clock")
    void norDoesASlowOneIfNoWitnessFits() {
        stopWithATimeThatNoClockKeeps();
        stopForAMinuteAndLoseNorth(Site.WEST, -600);

        assertThat(toldErrorMicros()).isBetween(-SECOND_MICROS, SECOND_MICROS);
    }

    @ParameterizedTest
    @EnumSource(names = {"NORTH", "SOUTH"})
    void aReplicaThatMissedACorrectionDoesNotSecondItsOwnClock(Site missesCorrection) {
        stampAhead(2 * HOUR_MICROS);
        shard.loops.get(missesCorrection.ordinal()).kill();
        jump(
                -2 * HOUR_MICROS,
                EnumSet.complementOf(EnumSet.of(missesCorrection)).toArray(Site[]::new));
        runSeconds(5);
        ShardLink link = shard.connect(primary());
        link.follow();
        link.submit(dated("dated", 1800));
        shard.await(() -> link.matched.contains("dated"));

        shard.kill();
        startOnly(Site.NORTH, Site.SOUTH);

        assertThat(openOrders()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"WEST, -600, 30", "SOUTH, -600, 30", "WEST, 600, 300", "SOUTH, 600, 300"})
    void anOrderWhoseDateLiesBetweenTheOnlyTwoClocksNeitherTradesNorExpires(
            Site wrong, int errorSeconds, int lifeSeconds) {
        rest("dated", lifeSeconds);
        stopWithATimeThatNoClockKeeps();
        stopForAMinuteAndLoseNorth(wrong, errorSeconds);
        ShardLink link = shard.connect(primary());
        link.follow();
        Action elsewhere = TestShard.order(2, "elsewhere", Side.SELL, 1, 100);
        elsewhere.instrument = 2;
        Action doubtful = dated("doubtful", lifeSeconds - 70);
        doubtful.instrument = 2;
        Action reduce = TestShard.order(1, "reduce", Side.BUY, 1, 0);
        reduce.kind = ActionKind.REDUCE;
        reduce.refId.setText("dated");

        List.of(TestShard.order(2, "taker", Side.SELL, 1, 100), doubtful, elsewhere, reduce)
                .forEach(link::submit);
        link.idle(1);

        assertThat(link.causes).containsExactly(RejectCause.RECOVERING);
        assertThat(link.matched).containsExactlyInAnyOrder("dated", "elsewhere", "reduce");
        assertThat(openOrders()).hasSize(2);
        assertThat(world.logs().toString()).contains("its clock and its only peer's differ");

        jump(-errorSeconds * SECOND_MICROS, wrong);
        runSeconds(1);
        assertThat(openOrders()).hasSize(errorSeconds < 0 ? 1 : 2);
        ShardLink later = shard.connect(primary());
        later.follow();
        later.submit(dated("afterwards", 60));
        shard.await(() -> later.matched.contains("afterwards"));
    }

    @ParameterizedTest
    @CsvSource({"NORTH, NORTH", "NORTH, SOUTH", "SOUTH, NORTH", "SOUTH, SOUTH"})
    void aStampThatWasTakenBackDoesNotSecondAFastClock(Site missesCorrection, Site fast) {
        stampAhead(2 * HOUR_MICROS);
        shard.loops.get(missesCorrection.ordinal()).kill();
        jump(-2 * HOUR_MICROS, Site.values());
        runSeconds(5);
        ShardLink link = shard.connect(primary());
        link.follow();
        link.submit(dated("dated", 1800));
        shard.await(() -> link.matched.contains("dated"));

        shard.kill();
        jump(HOUR_MICROS, fast);
        startOnly(Site.NORTH, Site.SOUTH);

        assertThat(openOrders()).hasSize(2);
        assertThat(toldErrorMicros()).isBetween(-SECOND_MICROS, SECOND_MICROS);
    }

    @Test
    void norDoesTheLastStampIfItsClocksWereCorrectedDuringTheStop() {
        rest("dated", 900);
        stampAhead(600 * SECOND_MICROS);

        shard.kill();
        jump(-600 * SECOND_MICROS, Site.values());
        jump(HOUR_MICROS, Site.NORTH);
        startOnly(Site.NORTH, Site.SOUTH);
        runSeconds(400);

        assertThat(openOrders()).hasSize(2);
        assertThat(toldErrorMicros()).isBetween(-SECOND_MICROS, SECOND_MICROS);
    }

    @Test
    void settingClocksBackNeedsNoNewEpoch() {
        int epoch = shard.replicas.get(0).epoch();
        jump(-HOUR_MICROS, Site.values());
        runSeconds(5);
        rest("dated", 600 - 3600);
        assertThat(openOrders()).hasSize(1);
        runSeconds(601);

        assertThat(openOrders()).isEmpty();
        assertThat(shard.replicas.get(0).epoch()).isEqualTo(epoch);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MICROS, HOUR_MICROS})
    void anOrderExpiresOnTimeUnderAWrongClock(long errorMicros) {
        jump(errorMicros, Site.NORTH);
        rest("dated", 30);

        runSeconds(29);
        assertThat(openOrders()).hasSize(1);
        runSeconds(2);
        assertThat(openOrders()).isEmpty();
    }

    @Test
    void aStepThatTwoSitesTakeIsBelieved() {
        rest("dated", 600);

        jump(HOUR_MICROS, Site.SOUTH, Site.WEST);
        runSeconds(1);

        assertThat(openOrders()).isEmpty();
    }

    @Test
    void aQuietShardLetsGoOfAnErrorThatTwoSitesShared() {
        jump(HOUR_MICROS, Site.NORTH, Site.SOUTH);
        runSeconds(1);
        rest("stamped-ahead", 7200);
        jump(-HOUR_MICROS, Site.NORTH, Site.SOUTH);
        runSeconds(20);

        rest("dated", 600);

        assertThat(openOrders()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"onFrame", "offer", "seal"})
    void noOrderIsStampedPastItsDeadlineAfterAStallIn(String method) {
        ShardLink link = shard.connect(shard.primary());
        link.follow();
        link.lifeNs = 100 * MS;
        link.resubmits = false;
        world.runFor(10 * MS);
        long deadlineMicros = rightClock.wallMicros() + link.lifeNs / 1000;
        boolean[] hasArrived = {false};
        shard.onLoopCall = () -> {
            hasArrived[0] |= TestShard.isInside("InboundLink", "onFrame")
                    && !TestShard.isInside("Inbox", "onFrame")
                    && !TestShard.isInside("PeerLinks", "onFrame");
            if (hasArrived[0] && TestShard.isInside("", method)) {
                shard.stalledNs = 700 * MS;
            }
        };

        long attempt = link.submit(TestShard.order(1, "timed", Side.BUY, 1, 100));
        shard.await(() -> link.rejected.contains(attempt) || link.stamps.containsKey("timed"));

        assertThat(shard.stalledNs).isPositive();
        assertThat(link.stamps.values()).allMatch(micros -> micros <= deadlineMicros);
    }

    private void stopWithATimeThatNoClockKeeps() {
        jump(SECOND_MICROS, Site.values());
        runSeconds(1);
        shard.kill();
        jump(-SECOND_MICROS, Site.values());
    }

    private void stopForAMinuteAndLoseNorth(Site wrong, int errorSeconds) {
        runSeconds(1);
        shard.kill();
        runSeconds(60);
        jump(errorSeconds * SECOND_MICROS, wrong);
        startOnly(Site.SOUTH, Site.WEST);
    }

    private void startOnly(Site... sites) {
        shard.keepsClocks = true;
        for (Site site : sites) {
            shard.restart(site, disks.get(site.ordinal()), ReplicaSettings.tiny());
        }
        runSeconds(5);
    }

    private void stampAhead(long errorMicros) {
        jump(errorMicros, Site.values());
        runSeconds(1);
        rest("stamped-ahead", 86_400);
        runSeconds(1);
    }

    private long toldErrorMicros() {
        ShardLink link = shard.connect(primary());
        link.idle(1);
        return link.toldMicros - rightClock.wallMicros();
    }

    private void rest(String id, int lifeSeconds) {
        shard.trade(List.of(dated(id, lifeSeconds)));
    }

    private Action dated(String id, int lifeSeconds) {
        Action order = TestShard.order(1, id, Side.BUY, 2, 100);
        var terms = new OrderTerms();
        terms.expiresMicros = rightClock.wallMicros() + lifeSeconds * SECOND_MICROS;
        order.setTerms(terms);
        return order;
    }

    private void jump(long micros, Site... sites) {
        for (Site site : sites) {
            shard.loops.get(site.ordinal()).jumpWallClock(micros);
        }
    }

    private void runSeconds(int seconds) {
        world.runFor(seconds * 1000L * MS);
    }

    private List<String> openOrders() {
        return shard.connect(primary()).openOrders();
    }

    private Site primary() {
        return Arrays.stream(Site.values())
                .filter(site -> shard.loops.get(site.ordinal()).isAlive()
                        && shard.replicas.get(site.ordinal()).phase() == Phase.PRIMARY)
                .findAny()
                .orElseThrow();
    }
}
