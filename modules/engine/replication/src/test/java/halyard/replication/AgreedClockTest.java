package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.StatusEncoder;
import halyard.venue.Geography;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North hears South, and West is down. */
class AgreedClockTest {
    private static final long HOUR_MS = 3_600_000;

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop rightClock = world.newLoop("right", 0);
    private final FakeLoop north = world.newLoop("north", 0);
    private final Peer south = new Peer(Site.SOUTH, Geography.DEFAULT);
    private final Peer west = new Peer(Site.WEST, Geography.DEFAULT);
    private final AgreedClock clock = new AgreedClock(
            north,
            new Peer[] {south, west},
            Standings.empty(world, north, Site.NORTH).journal.witness());

    @Test
    void aStatusThatWasHeldUpDoesNotSecondASlowClock() {
        hearSouthBehindBy(0);
        world.runFor(1_600_000_000L);
        north.jumpWallClock(-1_500_000);

        hearSouthBehindBy(1500);
        hearSouthBehindBy(0);

        assertThat(behindMs()).isBetween(-10L, 10L);
    }

    @Test
    void aStepBackThatLastsIsBelieved() {
        hearSouthBehindBy(0);
        world.runFor(1_600_000_000L);
        north.jumpWallClock(-1_500_000);

        hearSouthBehindBy(1500);
        world.runFor(2_100_000_000L);
        hearSouthBehindBy(1500);

        assertThat(behindMs()).isBetween(1490L, 1510L);
    }

    @Test
    void oneThatThePeersOwnTimesShowIsBelievedAtOnce() {
        hearSouthBehindBy(0);
        north.jumpWallClock(-1_500_000);

        hearSouthBehindBy(1500);

        assertThat(behindMs()).isBetween(1490L, 1510L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, -900, 900, HOUR_MS})
    void afterAStartItTakesThePeersAgreedTimeWhicheverClockIsWrong(long errorMs) {
        north.jumpWallClock(errorMs * 1000);
        hear(south, 2 * errorMs, rightClock.wallMicros());

        assertThat(behindMs()).isBetween(-10L, 10L);
        assertThat(clock.doubtMicros()).isZero();
        assertThat(clock.agreedMicros()).isCloseTo(rightClock.wallMicros(), within(10_000L));
    }

    @Test
    void aTimeThatTwoReplicasPassToAndFroDoesNotSink() {
        hear(south, HOUR_MS, rightClock.wallMicros());
        for (int trip = 0; trip < 100; trip++) {
            hear(south, HOUR_MS, clock.agreedMicros() - 35_000);
        }

        assertThat(behindMs()).isBetween(-10L, 10L);
    }

    @ParameterizedTest
    @ValueSource(longs = {900, HOUR_MS})
    void withNoneItTakesTheEarlierClockAndDoubtsIt(long slowMs) {
        hearSouthBehindBy(slowMs);

        assertThat(behindMs()).isCloseTo(slowMs, within(10L));
        assertThat(clock.doubtMicros() / 1000).isCloseTo(slowMs, within(10L));
        assertThat(clock.agreedMicros()).isZero();

        hear(west, 0, 0);
        assertThat(behindMs()).isBetween(-10L, 10L);
        assertThat(clock.doubtMicros()).isZero();
    }

    @Test
    void ofThreeThatDifferItTakesTheMiddleOne() {
        north.jumpWallClock(HOUR_MS * 1000);
        hearSouthBehindBy(HOUR_MS);
        hear(west, 0, 0);

        assertThat(behindMs()).isBetween(-10L, 10L);
        assertThat(clock.doubtMicros()).isZero();
    }

    @Test
    void afterAStartAFastClockDoesNotWinWhenTheOnlyPeersLinkCloses() {
        north.jumpWallClock(TimeUnit.HOURS.toMicros(1));
        hearSouthBehindBy(0);
        south.forget();
        clock.compare(north.nanoTime());

        assertThat(behindMs()).isBetween(-10L, 10L);
    }

    private void hearSouthBehindBy(long ms) {
        hear(south, ms, 0);
    }

    private void hear(Peer peer, long behindMs, long agreedMicros) {
        var status = new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + StatusEncoder.BLOCK_LENGTH]);
        new StatusEncoder()
                .wrapAndApplyHeader(status, 0, new MessageHeaderEncoder())
                .wallMicros(rightClock.wallMicros() - behindMs * 1000)
                .agreedMicros(agreedMicros);
        peer.remember(status, new MessageHeaderDecoder().wrap(status, 0), north.nanoTime());
        clock.compare(north.nanoTime());
    }

    private long behindMs() {
        return (rightClock.wallMicros() - clock.microsAt(north.nanoTime())) / 1000;
    }
}
