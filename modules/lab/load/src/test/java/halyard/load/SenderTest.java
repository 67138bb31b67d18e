package halyard.load;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.flow.FlowScope;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.runtime.Address;
import halyard.venue.Firm;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.junit.jupiter.api.Test;

class SenderTest {
    private static final int ROWS = 5000;

    private final Firm firm = new Firm(1, "a", 1, 1000, List.of());
    private final Venue venue = Rehearsal.behind(
            new Address("gateway", 1),
            new Venue(
                    7,
                    4,
                    List.of(),
                    List.of(),
                    FlowScope.DEFAULT.instruments(),
                    List.of(firm),
                    Map.of(),
                    Tuning.DEFAULT));
    private final LoadSettings settings = new LoadSettings(venue, Firm::name);
    private final FakeWorld world = new FakeWorld(1);

    @Test
    void onlyAFlowAboveTheVenuesPeakGetsALongerBeat() {
        assertThat(DoubleStream.of(40_000, 400_000, 1_200_000, 2_000_000, 5_000_000)
                        .mapToLong(peak -> settings.beatFor(peak).beatNs() / 1000))
                .containsExactly(100L, 100L, 550L, 1000L, 1000L);
    }

    @Test
    void aTurnThatHasReadForLongSendsAllTheRowsThatFellDue() {
        var seats = new Seats(settings);
        RingBuffer[] rows = Rings.create(1, 1 << 20);
        RingBuffer[] samples = Rings.create(1, 1 << 20);
        Profile flow = Profile.of(1, new Phase(400_000, ROWS)).withScope(FlowScope.of(venue));
        new Feeder(settings, flow.source(), seats, rows).run();
        FakeLoop loop = world.newLoop("load", 0);
        var sender = new Sender(loop, settings, rows, samples[0], () -> Pace.of(1));
        for (int seat = 0; seat < seats.count(); seat++) {
            sender.addSeat(
                    seat, loop, settings.clientOf(firm, seats.siteOf(seat), seat + 1), new Troubles(warning -> {}));
        }
        sender.start(loop.nanoTime());
        sender.work(loop.nanoTime());

        world.runFor(50_000_000);
        sender.work(loop.nanoTime());

        var tally = new Tally(samples, venue.shardCount());
        tally.catchUp(1_000_000_000);
        assertThat(tally.offered()).isEqualTo(ROWS);
    }
}
