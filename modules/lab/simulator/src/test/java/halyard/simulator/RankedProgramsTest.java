package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Ack;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.GatewayAddress;
import halyard.client.Retries;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue orders a session's programs, whatever their clocks say. */
final class RankedProgramsTest extends PlainScenario {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long ERROR_MICROS = 10_000_000;

    private int orders;
    private boolean programsStartLate;

    @Override
    int shardCount() {
        return 2;
    }

    @ParameterizedTest
    @CsvSource({"SOUTH, 0, false", "SOUTH, 1, true", "SOUTH, -1, true", "NORTH, -1, true"})
    void theOlderStopsAndTheNewerGoesOn(Site newersSite, int newersClockHours, boolean olderHasActed) {
        var older = new Program(Site.NORTH, 0);
        if (olderHasActed) {
            assertThat(older.buys(1)).isTrue();
        }
        var newer = new Program(newersSite, newersClockHours);
        assertThat(newer.buys(2)).isTrue();

        assertThat(older.buys(2)).isFalse();

        run(2000);
        assertThat(older.refusals).hasSize(1);
        assertThat(List.of(newer.buys(1), newer.buys(2))).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOlderStopsOnAShardThatTheNewerNeverUses(boolean isOlderCutOff) {
        var older = new Program(Site.WEST, 0);
        assertThat(older.buys(1)).isTrue();
        var newer = new Program(Site.SOUTH, 0);
        assertThat(older.buys(1)).as("while the newer only listens").isTrue();
        if (isOlderCutOff) {
            network.isolate(WEST);
        }

        assertThat(newer.buys(2)).isTrue();
        heal();

        assertThat(older.buys(1)).isFalse();
        assertThat(older.refusals).hasSize(1);
    }

    @Test
    void aNewPrimaryKnowsThatAnEndedProgramWasTheNewer() {
        var older = new Program(Site.WEST, 0);
        network.isolate(WEST);
        var newer = new Program(Site.NORTH, 0);
        assertThat(newer.buys(1)).isTrue();
        newer.loop.kill();
        setShardRunning(0, false);
        setShardRunning(0, true);
        heal();

        assertThat(older.buys(1)).isFalse();
        assertThat(new Program(Site.NORTH, 0).buys(1)).isTrue();
    }

    @Test
    void fastClocksThatAreSetRightStopNoLaterProgram() {
        Program newer = succeedAnotherUnderFastClocks(2);
        venue.replica(Site.NORTH, 0).loop().kill();
        run(3000);

        assertThat(List.of(newer.buys(1), newer.buys(2))).containsOnly(true);
    }

    @Test
    void norDoTheyOnceTheEnginesHaveRestarted() {
        Program newer = succeedAnotherUnderFastClocks(1);
        setShardRunning(0, false);
        setShardRunning(0, true);

        assertThat(List.of(newer.buys(1), newer.buys(2))).containsOnly(true);
    }

    @Test
    void norOneThatStartedAfterTheyWereSetRight() {
        endAProgramUnderFastClocks();
        jumpClocks(-ERROR_MICROS);
        run(5000);
        var newer = new Program(Site.SOUTH, 0);

        assertTradesAfterRestart(newer);
    }

    @Test
    void norOneThatListenedWhileTheOlderActedAndMoved() {
        var older = new Program(Site.NORTH, 0);
        var newer = new Program(Site.WEST, 0);
        jumpClocks(ERROR_MICROS);
        run(1000);
        assertThat(older.buys(1)).isTrue();
        venue.gateway(Site.WEST).loop().kill();
        network.resetLinksOf(older.loop);
        run(1000);
        assertThat(older.buys(1)).isTrue();
        older.loop.kill();
        setShardRunning(0, false);
        jumpClocks(-ERROR_MICROS);
        setShardRunning(0, true);
        venue.gateway(Site.WEST).startIfDown();

        assertTradesAfterRestart(newer);
    }

    @Test
    void norOneThatWasCutOffSinceItsStart() {
        endAProgramUnderFastClocks();
        Program newer = startInCutOffWest();
        run(10_000);
        jumpClocks(-ERROR_MICROS);
        run(6000);
        heal();

        assertThat(newer.buys(1)).isTrue();
    }

    @Test
    void clocksThatGoBehindStopNoLaterProgram() {
        var older = new Program(Site.SOUTH, 0);
        assertThat(older.buys(1)).isTrue();
        older.loop.kill();
        var newer = new Program(Site.SOUTH, 0);
        run(10_000);

        jumpClocks(-ERROR_MICROS);
        run(6000);

        assertThat(newer.buys(1)).isTrue();
    }

    @Test
    void clocksThatAreSetRightWhileAShardIsDownStopNoProgramThatStartedMeanwhile() {
        endAProgramUnderFastClocks();
        setShardRunning(0, false);
        var newer = new Program(Site.SOUTH, 0);
        jumpClocks(-ERROR_MICROS);

        assertTradesAfterRestart(newer);
    }

    private void assertTradesAfterRestart(Program program) {
        run(10_000);
        setShardRunning(0, false);
        setShardRunning(0, true);
        assertThat(program.buys(1)).isTrue();
    }

    private void endAProgramUnderFastClocks() {
        jumpClocks(ERROR_MICROS);
        run(3000);
        var older = new Program(Site.SOUTH, 0);
        assertThat(older.buys(1)).isTrue();
        older.loop.kill();
    }

    private void jumpClocks(long micros) {
        venue.replicas.stream().map(SimulatedReplica::loop).distinct().forEach(loop -> loop.jumpWallClock(micros));
    }

    /** Only shard 0 knows the older's start, and by the end the right time has passed it. */
    private Program succeedAnotherUnderFastClocks(int stepsBack) {
        endAProgramUnderFastClocks();
        var newer = new Program(Site.SOUTH, 0);
        assertThat(newer.buys(2)).isTrue();
        for (int step = 0; step < stepsBack; step++) {
            jumpClocks(-ERROR_MICROS / stepsBack);
            run(200);
        }
        run(10_000);
        return newer;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 40, 70, 100, 130})
    void ofStartsThatOverlapExactlyOneGoesOn(int apartMs) {
        var one = new Program(Site.WEST, 0, apartMs);
        var other = new Program(Site.NORTH, 0);
        one.buys(1);
        other.buys(1);

        assertThat(List.of(one.buys(2), other.buys(2))).containsExactlyInAnyOrder(true, false);
        assertThat(one.refusals.size() + other.refusals.size()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soItDoesIfOneHadNoOfferInACut(boolean otherActsInTheCut) {
        Program one = startInCutOffWest();
        var other = new Program(Site.NORTH, 0);
        if (otherActsInTheCut) {
            assertThat(other.buys(1)).isTrue();
        }
        heal();
        one.buys(1);
        other.buys(1);

        assertThat(List.of(one.buys(2), other.buys(2))).containsExactlyInAnyOrder(true, false);
        assertThat(one.refusals.size() + other.refusals.size()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"WEST, NORTH", "NORTH, WEST"})
    void oneThatStartsJustAfterAnothersOfferOutranksIt(Site oldersSite, Site newersSite) {
        PlainClient older = plainClient(oldersSite);
        var newer = new Program(newersSite, -1);
        older.buy("first");
        older.awaitAnswer("first");

        assertThat(newer.buys(1)).isTrue();
        assertThat(older.closeCause).isEqualTo(CloseCode.SUPERSEDED);
    }

    @Test
    void oneThatStartsWhileShard0IsDownOrdersNowhereUntilThatIsBack() {
        var running = new Program(Site.NORTH, 0);
        setShardRunning(0, false);
        network.resetLinksOf(running.loop);
        run(1000);
        assertThat(running.buys(2)).as("a program that only moves").isTrue();
        var started = new Program(Site.SOUTH, 0);
        assertThat(started.buys(2)).isFalse();

        setShardRunning(0, true);

        assertOnlyTheNewerGoesOn(running, started);
    }

    /** As after shard 0 has lost the ranks that it gave. */
    @Test
    void aRankPassesAHolderThatOnlyAnotherShardKnowsOf() {
        PlainClient ended = plainClient(Site.NORTH).inGeneration(1L << 60);
        ended.instrument = 2;
        ended.buy("a");
        assertThat(ended.awaitAnswer("a")).isEqualTo("a RESTED");
        ended.close();

        assertThat(new Program(Site.SOUTH, 0).buys(2)).isTrue();
    }

    /** In 0.4.0 any shard counted ranks from 1. */
    @Test
    void andOneFromBeforeTheUpgradeOnAShardThatIsAway() {
        Program newer = startWhileAHolderOfShard1IsUnseen(9L << Integer.SIZE);

        assertThat(newer.buys(2)).isTrue();
    }

    /** Nothing can show that its client didn't come later. */
    @Test
    void aMadeUpGenerationThereStopsOneProgramButNotTheNext() {
        Program stopped = startWhileAHolderOfShard1IsUnseen(1L << 60);
        long position = venue.replica(Site.SOUTH, 1).replica().position();

        assertThat(stopped.buys(2)).isFalse();

        assertThat(stopped.refusals).containsExactly("another client has taken the session over");
        assertThat(venue.replica(Site.SOUTH, 1).replica().position()).isEqualTo(position);
        var next = new Program(Site.SOUTH, 0);
        assertThat(List.of(next.buys(1), next.buys(2))).containsOnly(true);
    }

    private Program startWhileAHolderOfShard1IsUnseen(long generation) {
        PlainClient ended = plainClient(Site.NORTH).inGeneration(generation);
        ended.instrument = 2;
        ended.buy("a");
        ended.awaitAnswer("a");
        ended.close();
        setShardRunning(1, false);
        programsStartLate = true;
        var newer = new Program(Site.SOUTH, 0, 3000);
        assertThat(newer.buys(1)).isTrue();
        setShardRunning(1, true);
        return newer;
    }

    @Test
    void aPausedNewerGetsItsSessionBackFromAnOlderThatMovedToItsGateway() {
        var older = new Program(Site.NORTH, 0, Site.SOUTH);
        assertThat(older.buys(1)).isTrue();
        var newer = new Program(Site.SOUTH, 0);
        assertThat(older.refusals).isEmpty();

        newer.loop.pause();
        run(1700);
        venue.gateway(Site.NORTH).loop().kill();
        run(1300);
        newer.loop.resume();
        run(2000);

        assertThat(newer.buys(1)).isTrue();
        assertThat(older.buys(1)).isFalse();
        assertThat(older.refusals).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "-1, true", "0, false"})
    void anOlderThatIsCutOffYieldsToANewer(int newersClockHours, boolean newerActsInTheCut) {
        Program older = startAndCutOffWest();
        var newer = new Program(Site.NORTH, newersClockHours);
        if (newerActsInTheCut) {
            assertThat(newer.buys(1)).isTrue();
        }
        heal();
        if (!newerActsInTheCut) {
            assertThat(newer.buys(1)).isTrue();
        }

        assertThat(older.buys(1)).isFalse();

        assertThat(older.refusals).hasSize(1);
        assertThat(List.of(newer.buys(1), newer.buys(2))).containsOnly(true);
    }

    @Test
    void anOlderThatWasCutOffStopsThoughTheNewerHasEnded() {
        Program older = startAndCutOffWest();
        var newer = new Program(Site.NORTH, 0);
        assertThat(newer.buys(2)).isTrue();
        newer.loop.kill();
        heal();

        assertThat(List.of(older.buys(1), older.buys(2))).containsOnly(false);
    }

    @Test
    void aNewerThatNoShardHeardOfStillReplacesAnOlder() {
        var older = new Program(Site.NORTH, 0);
        Program newer = startInCutOffWest();
        assertThat(older.buys(1)).isTrue();
        heal();

        assertThat(newer.buys(1)).isTrue();
        assertThat(older.buys(1)).isFalse();
    }

    @Test
    void aNewPrimaryLearnsWhichIsTheNewer() {
        Program older = startAndCutOffWest();
        var newer = new Program(Site.SOUTH, 0);
        assertThat(newer.buys(1)).isTrue();
        heal();
        setShardRunning(0, false);
        setShardRunning(0, true);

        assertThat(older.buys(1)).isFalse();
        assertOnlyTheNewerGoesOn(older, newer);
    }

    @Test
    void twoIdleSharersWithDifferentGracePeriodsJournalNothing() {
        share(Site.NORTH).cancelOnDisconnect(1000);
        share(Site.SOUTH).cancelOnDisconnect(2000);
        run(1000);
        long position = venue.replica(Site.NORTH, 0).replica().position();

        run(3000);

        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(position);
    }

    private static void assertOnlyTheNewerGoesOn(Program older, Program newer) {
        assertThat(newer.buys(1)).isTrue();
        assertThat(older.buys(1)).isFalse();
        assertThat(older.refusals).hasSize(1);
        assertThat(List.of(newer.buys(1), newer.buys(2))).containsOnly(true);
    }

    private Program startInCutOffWest() {
        network.isolate(WEST);
        return new Program(Site.WEST, 0);
    }

    private Program startAndCutOffWest() {
        var program = new Program(Site.WEST, 0);
        network.isolate(WEST);
        return program;
    }

    private void heal() {
        network.heal();
        run(5000);
    }

    private void setShardRunning(int shard, boolean isRunning) {
        for (Site site : Site.values()) {
            if (isRunning) {
                venue.replica(site, shard).startIfDown();
            } else {
                venue.replica(site, shard).loop().kill();
            }
        }
        run(3000);
    }

    private PlainClient plainClient(Site site) {
        return new PlainClient(venue, site, site.ordinal(), 1, OptionalLong.empty());
    }

    private final class Program implements ClientListener {
        final List<String> refusals = new ArrayList<>();
        final FakeLoop loop;

        private final ClientCore core;
        private long lastAcked;

        Program(Site site, int clockHours, Site... others) {
            this(site, clockHours, 1500, others);
        }

        Program(Site site, int clockHours, int runMs, Site... others) {
            loop = world.newLoop("program", site.ordinal());
            loop.jumpWallClock(clockHours * HOUR_MICROS);
            var settings = new ClientSettings(
                    Stream.concat(Stream.of(site), Stream.of(others))
                            .map(each -> new GatewayAddress(
                                    each, venue.gateway(each).node.address()))
                            .toList(),
                    site,
                    SimulatedVenue.KEY,
                    1,
                    ClientSettings.DEFAULT_WINDOW,
                    Retries.ALL,
                    ClientSettings.DEFAULT_PATIENCE_NS,
                    300 * SimulatedVenue.MS,
                    Cursors.NONE,
                    Site.WEST);
            core = new ClientCore(loop, settings, this);
            if (programsStartLate) {
                core.startLate();
            }
            loop.start(started -> core);
            run(runMs);
        }

        boolean buys(int instrument) {
            var order = new Action();
            order.account = 1;
            order.instrument = instrument;
            order.clientId.setText("order-" + ++orders);
            order.price = 100;
            order.quantity = 1;
            if (!core.isClosed()) {
                core.submit(order, orders);
                loop.wake();
                run(1000);
            }
            return lastAcked == orders;
        }

        @Override
        public void onAcked(long tag, Ack ack) {
            lastAcked = tag;
        }

        @Override
        public void onRefused(String reason) {
            refusals.add(reason);
        }
    }
}
