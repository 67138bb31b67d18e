package halyard.fakeruntime;

import static halyard.fakeruntime.Peer.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Trunks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Listeners 0 and 1 are on one loop, and nobody is listener 2. Trunks to all three are dialled at the first. */
class TrunksTest {
    private static final long TIMEOUT_NS = 120 * MS;
    private static final int MAX_FRAME = 1 << 20;
    private static final int OPEN = -1;
    private static final int CLOSE = -2;
    private static final int CLIENT_ZONE = 1;

    private final FakeWorld world = new FakeWorld(1);
    private final List<End> accepted = new ArrayList<>();
    private final FakeLoop clientLoop = world.newLoop("client", CLIENT_ZONE);
    private final Trunks client = start(clientLoop);
    private FakeLoop server = startServer();

    @Test
    void strandsShareAConnectionAndKeepTheirOwnFrames() {
        End first = connect(0);
        End second = connect(1);

        first.send("a");
        second.send("b");
        first.send("");
        settle();
        heardFrom("b").send("to b");
        settle();

        assertThat(connections()).isEqualTo(1);
        assertThat(heardFrom("a").listener).isZero();
        assertThat(heardFrom("a").heard).containsExactly("a", "");
        assertThat(heardFrom("b").listener).isEqualTo(1);
        assertThat(first.heard).containsExactly("open");
        assertThat(second.heard).containsExactly("open", "to b");
    }

    @Test
    void theRefusalOfAServerThatKnowsNoTrunksIsHeard() {
        server.kill();
        world.newLoop("server", 0).start(loop -> {
            loop.listen(address(0), MAX_FRAME, link -> {
                var end = new End(link, 0);
                end.send("too old");
                return end;
            });
            return nowNs -> Long.MAX_VALUE;
        });

        assertThat(connect(0).heard).containsExactly("open", "too old", "closed");
    }

    @Test
    void eachStrandClosesByItselfAndTheConnectionEndsWithTheLast() {
        End first = connect(0);
        End second = connect(1);
        second.send("b");

        first.send("last");
        first.link().close();
        first.link().close();
        first.send("too late");
        assertThat(first.heard).containsExactly("open");
        settle();
        assertThat(first.heard).containsExactly("open", "closed");
        assertThat(heardFrom("last").heard).containsExactly("last", "closed");
        assertThat(second.link().isOpen()).isTrue();

        heardFrom("b").link().close();
        settle();
        assertThat(second.heard).containsExactly("open", "closed");
        assertThat(heardFrom("b").heard).containsExactly("b", "closed");
        assertThat(connections()).isZero();
        assertThat(server.links).isEmpty();
    }

    @Test
    void aBrokenConnectionEndsAllOfItsStrandsAndAnotherIsDialledUntilItOpens() {
        List<End> ends = List.of(connect(0), connect(1));

        server.kill();
        settle();
        assertThat(ends).allMatch(end -> end.heard.equals(List.of("open", "closed")));

        End later = connect(1);
        world.runFor(3 * TIMEOUT_NS);
        server = startServer();
        assertThat(world.runUntil(later.link()::isOpen, TIMEOUT_NS)).isTrue();
    }

    @Test
    void aBacklogCountsOnlyForTheStrandThatMadeIt() {
        End loud = connect(0);
        End quiet = connect(1);
        clientLoop.setSendWindow(1);
        server.pause();

        for (int i = 0; i < 11; i++) {
            loud.send("x".repeat(992));
        }
        settle();
        assertThat(loud.link().backlog()).isEqualTo(10_000);
        assertThat(quiet.link().backlog()).isZero();
        quiet.send("ab");
        assertThat(quiet.link().backlog()).isEqualTo(10);

        server.resume();
        world.runFor(TIMEOUT_NS);
        assertThat(loud.link().backlog()).isZero();
        assertThat(quiet.link().backlog()).isZero();
        assertThat(heardFrom("ab").listener).isEqualTo(1);
    }

    @Test
    void whatClosedStrandsLeaveUnsentCannotPileUp() {
        End bystander = connect(0);
        End loud = connect(1);
        server.pause();

        for (int i = 0; i < 70; i++) {
            loud.link().claim(MAX_FRAME);
            loud.link().commit(MAX_FRAME);
        }
        loud.link().close();
        settle();

        assertThat(bystander.heard).containsExactly("open", "closed");
        assertThat(connections()).isZero();
    }

    @Test
    void aSilentTrunkKeepsItsStrandsButGetsNoMore() {
        End old = connect(0);
        world.runFor(3 * TIMEOUT_NS);

        End fresh = connect(1);

        assertThat(connections()).isEqualTo(2);
        assertThat(old.link().isOpen()).isTrue();
        assertThat(fresh.link().isOpen()).isTrue();
    }

    @Test
    void aTrunkThatIsHeardGetsLaterStrands() {
        connect(0).send("a");
        world.runFor(3 * TIMEOUT_NS);
        heardFrom("a").send("still here");
        settle();

        assertThat(connect(1).link().isOpen()).isTrue();
        assertThat(connections()).isEqualTo(1);
    }

    @Test
    void unansweredDialsKeepTheirGapAndEndWithTheLastStrandThatWaits() {
        world.network().block(CLIENT_ZONE, 0);
        End waiting = connect(0);

        world.runFor(3 * TIMEOUT_NS);
        assertThat(connections()).isEqualTo(2);
        waiting.link().close();
        settle();

        assertThat(waiting.heard).containsExactly("closed");
        assertThat(connections()).isZero();
    }

    @Test
    void aRefusedStrandDoesNotShutOutThoseBehindIt() {
        End refused = new End(client, 2);
        End behind = connect(1);

        assertThat(refused.heard).containsExactly("open", "closed");
        assertThat(behind.heard).containsExactly("open");
    }

    @Test
    void anOversizedFrameEndsOnlyItsStrand() {
        End bystander = connect(0);
        End sender = connect(1);

        sender.send("x".repeat(limitOf(1) + 1));
        settle();

        assertThat(sender.heard).containsExactly("open", "too long", "closed");
        assertThat(bystander.link().isOpen()).isTrue();
    }

    @Test
    void plainLinksWorkBesideTrunksAndKeepTheirLimit() {
        End strand = connect(1);
        End plain = new End(clientLoop, 1);
        settle();

        plain.send("plain");
        plain.sendInts(OPEN, 1, 0);
        strand.send("strand");
        plain.send("x".repeat(limitOf(1) + 1));
        settle();

        assertThat(heardFrom("plain").heard).hasSize(3).endsWith("closed");
        assertThat(plain.heard).containsExactly("open", "too long", "closed");
        assertThat(heardFrom("strand").heard).containsExactly("strand");
    }

    static Stream<int[]> badFrames() {
        return Stream.of(
                new int[] {},
                new int[] {0, 7},
                new int[] {-3, 1, 0},
                new int[] {OPEN, 5, 0},
                new int[] {OPEN, -4, 0},
                new int[] {OPEN, 6},
                new int[] {CLOSE, 5});
    }

    @ParameterizedTest
    @MethodSource("badFrames")
    void aBadFrameEndsItsConnectionAndNoOther(int[] frame) {
        End bystander = connect(0);
        End raw = new End(clientLoop, 0);
        settle();
        raw.sendInts(OPEN, 5, 1);
        raw.sendInts(4, 0);
        raw.sendInts(CLOSE, 4, 0);
        settle();
        End strand = accepted.get(accepted.size() - 1);
        assertThat(strand.link().isOpen())
                .as("frames of ended strands are passed over")
                .isTrue();

        raw.sendInts(frame);
        settle();

        assertThat(raw.heard).containsExactly("open", "closed");
        assertThat(strand.heard).containsExactly("closed");
        assertThat(bystander.link().isOpen()).isTrue();
    }

    private static Trunks start(FakeLoop loop) {
        var trunks = new Trunks(loop, to -> new Trunks.Way(address(0), to.port() - 1), TIMEOUT_NS, 2 * TIMEOUT_NS);
        loop.start(unused -> trunks.around(nowNs -> Long.MAX_VALUE));
        return trunks;
    }

    private FakeLoop startServer() {
        FakeLoop loop = world.newLoop("server", 0);
        Trunks trunks = start(loop);
        for (int listener : List.of(0, 1)) {
            trunks.listenAs(listener, address(listener), limitOf(listener), link -> {
                accepted.add(new End(link, listener));
                return accepted.get(accepted.size() - 1);
            });
        }
        return loop;
    }

    private static Address address(int listener) {
        return new Address("server", 1 + listener);
    }

    private static int limitOf(int listener) {
        return listener == 0 ? MAX_FRAME : 100;
    }

    private End connect(int listener) {
        var end = new End(client, listener);
        settle();
        return end;
    }

    private void settle() {
        world.runFor(10 * MS);
    }

    private int connections() {
        return clientLoop.links.size();
    }

    private End heardFrom(String text) {
        return accepted.stream()
                .filter(end -> end.heard.contains(text))
                .findFirst()
                .orElseThrow();
    }

    private static final class End implements LinkHandler {
        final int listener;
        final List<String> heard = new ArrayList<>();
        private final @Nullable Link link;

        End(Loop loop, int listener) {
            this.listener = listener;
            link = loop.connect(address(listener), MAX_FRAME, this);
        }

        End(Link accepted, int listener) {
            this.listener = listener;
            link = accepted;
        }

        Link link() {
            return Objects.requireNonNull(link);
        }

        void send(String text) {
            link().commit(link().claim(text.length()).putStringWithoutLengthAscii(0, text));
        }

        void sendInts(int... values) {
            MutableDirectBuffer frame = link().claim(values.length * Integer.BYTES);
            for (int i = 0; i < values.length; i++) {
                frame.putInt(i * Integer.BYTES, values[i]);
            }
            link().commit(values.length * Integer.BYTES);
        }

        @Override
        public void onOpen(Link opened) {
            heard.add("open");
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            assertThat(frame.capacity()).isEqualTo(length);
            heard.add(frame.getStringWithoutLengthAscii(0, length));
        }

        @Override
        public void onOversizedFrame(Link from, long length) {
            send("too long");
        }

        @Override
        public void onClosed(Link closed) {
            heard.add("closed");
        }
    }
}
