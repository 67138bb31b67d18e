package halyard.fakeruntime;

import static halyard.fakeruntime.Peer.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.runtime.Worker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class FakeNetworkTest {
    private FakeWorld world = new FakeWorld(1);
    private Peer server = new Peer(world, 0);
    private Peer client = new Peer(world, 2);

    private void connect(long seed) {
        world = new FakeWorld(seed);
        server = new Peer(world, 0).listening();
        client = new Peer(world, 2).connecting();
        client.send("too early");
        world.runFor(100 * MS);
    }

    private List<String> sendNumbers(int count) {
        List<String> numbers = IntStream.range(0, count).mapToObj(i -> "" + i).toList();
        for (String number : numbers) {
            client.send(number);
            client.link().flush();
        }
        return numbers;
    }

    @Test
    void framesKeepTheirOrderAndTakeTheDelay() {
        connect(1);
        world.network().setDelay(0, 2, 10 * MS, 5 * MS);
        List<String> numbers = sendNumbers(100);
        world.runFor(10 * MS - 1);
        assertThat(server.heard).isEmpty();
        world.runFor(6 * MS);
        assertThat(server.heard).isEqualTo(numbers);
    }

    @Test
    void closeFlushesAndEachEndHearsOnceAndLater() {
        connect(1);
        server.send("unheard");
        client.send("last");
        client.link().close();
        client.link().close();
        assertThat(client.heard).containsExactly("open");
        world.runFor(200 * MS);
        assertThat(client.heard).containsExactly("open", "closed");
        assertThat(server.heard).containsExactly("last", "closed");
    }

    @Test
    void anOversizedFrameGetsALastWord() {
        connect(1);
        client.send("x".repeat(101));
        client.send("behind it");
        world.runFor(100 * MS);
        assertThat(server.heard).containsExactly("closed");
        assertThat(client.heard).containsExactly("open", "too long: 101", "closed");
    }

    @Test
    void buffersHoldJunkOutsideTheirTime() {
        connect(1);
        List<DirectBuffer> kept = new ArrayList<>();
        server.onFrame = kept::add;
        client.send("abcd");
        world.runFor(100 * MS);
        assertThat(kept.get(0).getInt(0)).isEqualTo(0xDBDBDBDB);
        assertThat(client.link().claim(4).getInt(0)).isEqualTo(0xDBDBDBDB);
        assertThatThrownBy(() -> client.link().commit(5)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aPausedReaderFillsTheWindowAndThenTheBacklog() {
        connect(1);
        world.network().setWindow(25);
        server.loop.pause();
        List<String> numbers = sendNumbers(10);
        world.runFor(500 * MS);
        assertThat(client.link().backlog()).isEqualTo(25);
        server.loop.resume();
        world.runFor(100 * MS);
        assertThat(client.link().backlog()).isZero();
        assertThat(server.heard).isEqualTo(numbers);
    }

    @Test
    void aBlockHoldsOneDirectionUntilTheHeal() {
        connect(1);
        world.network().block(2, 0);
        Peer late = new Peer(world, 2).connecting();
        client.send("stale");
        server.send("passes");
        world.runFor(1000 * MS);
        assertThat(client.heard).containsExactly("open", "passes");
        assertThat(server.heard).isEmpty();
        assertThat(late.heard).isEmpty();
        world.network().heal();
        world.runFor(100 * MS);
        assertThat(server.heard).containsExactly("stale");
        assertThat(late.heard).containsExactly("open");
    }

    @Test
    void aResetLosesOnlyASuffix() {
        Set<Integer> lengths = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            connect(seed);
            List<String> numbers = sendNumbers(3);
            assertThat(world.network().resetRandomLink()).isTrue();
            client.send("after");
            world.runFor(100 * MS);
            int arrived = server.heard.indexOf("closed");
            assertThat(server.heard.subList(0, arrived)).isEqualTo(numbers.subList(0, arrived));
            assertThat(client.heard).containsExactly("open", "closed");
            lengths.add(arrived);
        }
        assertThat(lengths).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void aKilledProcessClosesAndRefuses() {
        connect(1);
        server.loop.kill();
        Peer late = new Peer(world, 1).connecting();
        world.runFor(100 * MS);
        assertThat(client.heard).containsExactly("open", "closed");
        assertThat(late.heard).containsExactly("closed");
        assertThat(server.heard).isEmpty();
    }

    @Test
    void aDeadMachineSaysNothingUntilItListensAgain() {
        connect(1);
        assertThatThrownBy(new Peer(world, 0)::listening).hasMessageContaining("in use");
        server.loop.killSilently();
        Peer early = new Peer(world, 1).connecting();
        world.runFor(1000 * MS);
        new Peer(world, 0).listening();
        Peer late = new Peer(world, 1).connecting();
        world.runFor(100 * MS);
        assertThat(client.heard).containsExactly("open");
        assertThat(early.heard).isEmpty();
        assertThat(late.heard).containsExactly("open");
    }

    @Test
    void aResumedDutyRunsBeforeOrAfterTheWaitingFrames() {
        Set<String> firsts = new HashSet<>();
        for (int seed = 0; seed < 20; seed++) {
            connect(seed);
            server.loop.pause();
            server.loop.start(loop -> nowNs -> {
                server.heard.add("duty");
                return Long.MAX_VALUE;
            });
            client.send("frame");
            world.runFor(100 * MS);
            server.loop.resume();
            world.runFor(MS);
            assertThat(server.heard).contains("frame", "duty");
            firsts.add(server.heard.get(0));
        }
        assertThat(firsts).hasSize(2);
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(rally(5)).hasSizeGreaterThan(10).isEqualTo(rally(5)).isNotEqualTo(rally(6));
    }

    private List<LogLine> rally(long seed) {
        connect(seed);
        for (Peer peer : List.of(server, client)) {
            Worker worker = peer.loop.worker("w");
            peer.onFrame = frame -> worker.run(() -> {}, () -> {
                peer.loop.log(peer.loop.nanoTime() + " " + peer.loop.random().nextLong());
                peer.send("ball");
            });
        }
        client.send("ball");
        world.runFor(1000 * MS);
        return world.logs();
    }
}
