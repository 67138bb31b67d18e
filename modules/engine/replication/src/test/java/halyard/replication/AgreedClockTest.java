package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.StatusEncoder;
import halyard.shardprotocol.StampTimeline;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** North hears South, and West is down. */
class AgreedClockTest {
    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop rightClock = world.newLoop("right", 0);
    private final FakeLoop north = world.newLoop("north", 0);
    private final Peer south = new Peer(Site.SOUTH);
    private final StampTimeline stamps = new StampTimeline();
    private final AgreedClock clock = new AgreedClock(north, new Peer[] {south, new Peer(Site.WEST)});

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

    @Test
    void afterAStartTheClockThatTheStampsBearOutBeatsOneThatIsALittleSlow() {
        stamps.note(1, rightClock.wallMicros() - 40_000, north.nanoTime());

        hearSouthBehindBy(900);

        assertThat(behindMs()).isBetween(-10L, 10L);
    }

    @Test
    @KnownBug("slow-clock-wins-after-restart")
    void alsoIfTheShardHasStampedNothingForLong() {
        stamps.note(1, rightClock.wallMicros() - 40_000, north.nanoTime());
        world.runFor(TimeUnit.MINUTES.toNanos(5));

        hearSouthBehindBy(900);

        assertThat(behindMs()).isBetween(-10L, 10L);
    }

    @Test
    void afterAStartAFastClockDoesNotWinWhenTheOnlyPeersLinkCloses() {
        north.jumpWallClock(TimeUnit.HOURS.toMicros(1));
        hearSouthBehindBy(0);

        south.forget();
        clock.compare(north.nanoTime(), stamps);

        assertThat(behindMs()).isBetween(-10L, 10L);
    }

    private void hearSouthBehindBy(long ms) {
        var status = new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + StatusEncoder.BLOCK_LENGTH]);
        new StatusEncoder()
                .wrapAndApplyHeader(status, 0, new MessageHeaderEncoder())
                .wallMicros(rightClock.wallMicros() - ms * 1000);
        south.remember(status, new MessageHeaderDecoder().wrap(status, 0), north.nanoTime());
        clock.compare(north.nanoTime(), stamps);
    }

    private long behindMs() {
        return (rightClock.wallMicros() - clock.microsAt(north.nanoTime())) / 1000;
    }
}
