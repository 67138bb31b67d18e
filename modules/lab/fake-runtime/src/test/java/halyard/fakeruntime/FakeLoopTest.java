package halyard.fakeruntime;

import static halyard.fakeruntime.Peer.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.runtime.Worker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;

class FakeLoopTest {
    private final FakeWorld world = new FakeWorld(3);
    private final FakeLoop loop = world.newLoop("node", 0);
    private final List<String> steps = new ArrayList<>();
    private int turns;

    @Test
    void alarmsRingInOrderOfTimeAndThenOfSetting() {
        List<Long> rung = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            long order = i;
            world.at(world.random().nextLong(50), () -> rung.add(world.nowNs() * 1000 + order));
        }
        assertThat(world.runUntil(() -> false, 100)).isFalse();
        assertThat(rung).hasSize(1000).isSorted();
        assertThat(world.nowNs()).isEqualTo(100);
    }

    @Test
    void aDutyGetsItsTurnAtItsOwnClocksDeadline() {
        for (int i = 0; i < 50; i++) {
            FakeLoop node = world.newLoop("n", 0);
            long deadlineNs = node.nanoTime() + 1000 * MS;
            LongArrayList times = new LongArrayList();
            node.start(self -> nowNs -> {
                times.addLong(nowNs);
                return nowNs < deadlineNs ? deadlineNs : Long.MAX_VALUE;
            });
            world.runFor(2000 * MS);
            assertThat(times).hasSize(2);
            assertThat(times.getLong(1)).isBetween(deadlineNs, deadlineNs + 10);
        }
    }

    @Test
    void aBusyDutyLetsTimePassAndASlowLoopTakesFewerTurns() {
        loop.start(self -> nowNs -> {
            turns++;
            return nowNs;
        });
        world.runFor(10 * MS);
        assertThat(turns).isBetween(800, 1000);
        turns = 0;
        loop.setSlowness(10);
        world.runFor(10 * MS);
        assertThat(turns).isBetween(70, 110);
    }

    @Test
    void onlyTheWallClockJumps() {
        long wallMicros = loop.wallMicros();
        long nanoTime = loop.nanoTime();
        loop.jumpWallClock(-5);
        assertThat(loop.wallMicros()).isEqualTo(wallMicros - 5);
        assertThat(loop.nanoTime()).isEqualTo(nanoTime);
    }

    @Test
    void workersKeepTheirOrderTheirLatencyAndAPause() {
        loop.setWorkerLatency("slow", 10 * MS, 10 * MS);
        for (String name : List.of("slow", "quick")) {
            Worker worker = loop.worker(name + "-worker");
            worker.run(() -> {}, () -> steps.add(name + 1));
            worker.run(() -> {}, () -> steps.add(name + 2));
        }
        world.runFor(15 * MS);
        loop.pause();
        world.runFor(100 * MS);
        assertThat(steps).containsExactly("quick1", "quick2", "slow1");
        loop.resume();
        world.runFor(20 * MS);
        assertThat(steps).endsWith("slow1", "slow2");
    }

    @Test
    void aKillLosesTasksOrLeavesThemHalfDone() {
        Set<List<String>> endings = new HashSet<>();
        for (int i = 0; i < 100; i++) {
            FakeLoop node = world.newLoop("n", 0);
            FakeDisk disk = world.newDisk();
            Worker worker = node.worker("w");
            worker.run(() -> List.of("a", "b").forEach(disk::open), () -> steps.add("then"));
            worker.run(() -> steps.add("queued"), () -> {});
            node.kill();
            world.runFor(10 * MS);
            endings.add(disk.list());
        }
        assertThat(endings).containsExactlyInAnyOrder(List.of(), List.of("a"), List.of("a", "b"));
        assertThat(steps).isEmpty();
    }

    @Test
    void anExceptionFailsTheRunUnlessItIsExpected() {
        Worker worker = loop.worker("w");
        worker.run(() -> worker.run(() -> {}, () -> {}), () -> {});
        assertThatThrownBy(() -> world.runFor(MS)).hasMessageContainingAll("seed 3", "node", "may only wake");

        FakeLoop expected = world.newLoop("expected", 0);
        expected.onFailure(failure -> steps.add(failure.toString()));
        expected.start(self -> nowNs -> {
            throw new IllegalStateException("broken");
        });
        world.runFor(MS);
        assertThat(steps).containsExactly("java.lang.IllegalStateException: broken");
        assertThat(expected.isAlive()).isFalse();
    }
}
