package halyard.fakeruntime;

import static halyard.fakeruntime.Peer.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import halyard.runtime.SharedThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Eight loops on {@link SharedThreads}, whose turns count as 100 microseconds each. */
class MovingHeatTest {
    private static final long TURN_NS = MS / 10;
    private static final double COOL = 0.02;

    private final FakeWorld world = new FakeWorld(1);
    private final List<Guest> guests = new ArrayList<>();

    MovingHeatTest() {
        world.newLoop("owner", 0).start(owner -> {
            var threads = new SharedThreads(owner, TURN_NS);
            IntStream.range(0, 8)
                    .forEach(i -> threads.spawn("thread-" + i, loop -> {
                        guests.add(new Guest(loop));
                        return guests.get(i);
                    }));
            threads.start();
            return nowNs -> {
                threads.work(nowNs);
                return nowNs + MS;
            };
        });
        settle();
    }

    @Test
    void quietLoopsShareOneThread() {
        assertThat(threadsInUse()).isEqualTo(1);
    }

    @Test
    void theBusiestHasTheFirstThreadToItselfWhereverTheHeatMoves() {
        Loop first = guests.get(0).thread();
        for (int hot : List.of(5, 2, 7)) {
            guests.forEach(guest -> guest.load = COOL);
            guests.get(hot).load = 0.5;
            settle();

            assertThat(guests).filteredOn(guest -> guest.thread().equals(first)).containsExactly(guests.get(hot));
            assertThat(threadsInUse()).isEqualTo(2);
        }
    }

    @Test
    void evenHeatIsSpreadEvenlyOverAFewThreads() {
        guests.forEach(guest -> guest.load = 0.4);
        settle();

        for (Guest each : guests) {
            assertThat(guests)
                    .filteredOn(guest -> guest.thread().equals(each.thread()))
                    .hasSize(2);
        }
    }

    @Test
    void aLoopStaysWithItsLinkUntilThatCloses() {
        var server = new Peer(world, 0).listening();
        server.loop.start(unused -> nowNs -> Long.MAX_VALUE);
        var heard = new Peer(world, 0);
        Guest caller = guests.get(3);
        Loop before = caller.thread();
        var links = new ArrayList<Link>();
        caller.next = () -> links.add(caller.loop.connect(Peer.ADDRESS, Peer.MAX_FRAME, heard));
        guests.get(4).load = 0.5;
        settle();
        assertThat(caller.thread()).isEqualTo(before).isNotEqualTo(guests.get(2).thread());

        caller.next = () -> links.get(0).close();
        settle();

        assertThat(heard.heard).containsExactly("open", "closed");
        assertThat(caller.thread()).isEqualTo(guests.get(2).thread());
    }

    private void settle() {
        world.runFor(500 * MS);
    }

    private long threadsInUse() {
        return guests.stream().map(Guest::thread).distinct().count();
    }

    private static final class Guest implements Duty {
        final Loop loop;
        double load = COOL;
        Runnable next = () -> {};

        Guest(Loop loop) {
            this.loop = loop;
        }

        /** That of its last turn. */
        Loop thread() {
            return ((ForwardingLoop) loop).loop();
        }

        @Override
        public long work(long nowNs) {
            next.run();
            next = () -> {};
            return nowNs + (long) (TURN_NS / load);
        }
    }
}
