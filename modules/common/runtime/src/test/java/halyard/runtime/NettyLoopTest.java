package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyLoopTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void anIdleLoopTakesATurnOnlyAtItsDeadlineOrWhenWoken(long spinNs) throws Exception {
        try (var test = new TestLoop(Transport.best(), spinNs)) {
            var turns = new AtomicInteger();
            test.loop.start(loop -> {
                long dueNs = loop.nanoTime() + 200_000_000;
                return nowNs -> {
                    turns.incrementAndGet();
                    if (nowNs < dueNs) {
                        return dueNs;
                    }
                    test.report("due");
                    return Long.MAX_VALUE;
                };
            });
            test.expect("due");
            assertThat(turns).hasValueLessThan(4);
            for (int i = 0; i < 5000; i++) {
                test.loop.wake();
                test.expect("due");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void workerTasksRunInOrderOffTheLoopAndFinishOnIt(long spinNs) throws Exception {
        List<String> run = new ArrayList<>();
        List<String> finished = new ArrayList<>();
        try (var test = new TestLoop(Transport.best(), spinNs)) {
            test.loop.start(loop -> TestLoop.IDLE);
            Worker worker = test.call(() -> test.loop.worker("disk"));
            for (int i = 0; i < 5000; i++) {
                String suffix = " " + i;
                test.loop.execute(() -> worker.run(
                        () -> run.add(Thread.currentThread().getName() + suffix),
                        () -> finished.add(Thread.currentThread().getName() + suffix)));
            }
            test.loop.execute(() -> worker.run(() -> {}, () -> test.report("done")));
            test.expect("done");
        }
        assertThat(run)
                .isEqualTo(
                        IntStream.range(0, 5000).mapToObj(i -> "test-disk " + i).toList());
        assertThat(finished)
                .isEqualTo(IntStream.range(0, 5000).mapToObj(i -> "test " + i).toList());
    }

    @Test
    void aLoopDoesNotRestWhileArrivalsWait() throws Exception {
        try (var test = new TestLoop(Transport.best(), 0)) {
            var left = new AtomicInteger(3);
            test.loop.setBeat(TimeUnit.SECONDS.toNanos(40));
            test.loop.start(loop -> {
                for (int i = left.get(); i > 0; i--) {
                    test.loop.admit(() -> {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50)); // More than a turn has for arrivals.
                        test.report("left " + left.decrementAndGet());
                    });
                }
                // A duty that is always due keeps the loop from resting, so that it can close.
                return nowNs -> left.get() > 0 ? Long.MAX_VALUE : nowNs;
            });

            test.expect("left 2", "left 1", "left 0");
        }
    }

    @Test
    void aFailingTaskStopsTheLoopAndTheTasksBehindIt() throws Exception {
        try (var test = new TestLoop(Transport.best(), 0)) {
            test.loop.start(loop -> {
                Worker worker = loop.worker("disk");
                worker.run(
                        () -> {
                            throw new IllegalStateException("sync failed");
                        },
                        () -> test.report("then"));
                worker.run(() -> test.report("next task"), () -> {});
                return TestLoop.IDLE;
            });
            test.expect("failed: sync failed");
            test.closeAndExpectNoMore();
        }
    }

    @Test
    void closeRunsTheCommandsBeforeItAndNoneAfter() {
        var count = new AtomicInteger();
        try (var test = new TestLoop(Transport.best(), 0)) {
            test.loop.start(loop -> TestLoop.IDLE);
            for (int i = 0; i < 20_000; i++) {
                test.loop.execute(count::incrementAndGet);
            }
            test.close();
            test.loop.execute(count::incrementAndGet);
        }
        assertThat(count).hasValue(20_000);
    }

    @Test
    void aLoopThatWasClosedCannotStart() {
        var loop = new NettyLoop("unused", 0, failure -> {});
        loop.close();
        assertThatThrownBy(() -> loop.start(started -> TestLoop.IDLE)).hasMessageContaining("closed");
    }

    @Test
    void theWallClockIsTheSystems() {
        try (var test = new TestLoop(Transport.best(), 0)) {
            test.loop.start(loop -> TestLoop.IDLE);
            long beforeMs = System.currentTimeMillis();
            long wallMs = test.call(test.loop::wallMicros) / 1000;
            assertThat(wallMs).isBetween(beforeMs - 1000, System.currentTimeMillis() + 1000);
        }
    }

    @Test
    void framesAndWorkerTasksMakeNoGarbage() throws Exception {
        assumeTrue(Transport.best() == Transport.EPOLL);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var finished = new Semaphore(0);
        Runnable task = () -> {};
        Runnable then = finished::release;
        try (var test = new TestLoop(Transport.EPOLL, 0)) {
            test.serve(100_000, link -> {
                Worker worker = test.loop.worker("disk");
                return test.onFrames((from, frame, length) -> {
                    from.claim(length).putBytes(0, frame, 0, length);
                    from.commit(length);
                    worker.run(task, then);
                });
            });
            byte[] bytes = TestLoop.frames("small", "x".repeat(40_000));
            int rounds = 3000;
            long judgedPasses = 15;
            long garbage = 0;
            try (Socket socket = test.dial()) {
                // The first pass warms up. Compiling allocates on this thread too, once, so many rounds are judged.
                for (int pass = 0; pass <= judgedPasses; pass++) {
                    long before = test.call(threads::getCurrentThreadAllocatedBytes);
                    for (int i = 0; i < rounds; i++) {
                        socket.getOutputStream().write(bytes);
                        socket.getInputStream().readNBytes(bytes, 0, bytes.length);
                        finished.acquire(2);
                    }
                    garbage += pass == 0 ? 0 : test.call(threads::getCurrentThreadAllocatedBytes) - before;
                }
            }
            // The smallest object has 16 bytes.
            assertThat(garbage / (judgedPasses * rounds)).isLessThan(8);
        }
    }
}
