package halyard.runtime;

import static halyard.runtime.TestLoop.frames;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShareTest {
    private static final int SOCKETS = 20;
    private static final long WORK_NS = 11_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void costlyStrangersMakeNoTurnLongAndLoseNothingThatCameBeforeTheirEnd(boolean nativeIfAvailable) throws Exception {
        try (var test = new TestLoop(nativeIfAvailable ? Transport.best() : Transport.NIO, 0)) {
            var served = new AtomicInteger();
            var turns = new ArrayList<Integer>();
            test.loop.start(started -> {
                started.listenForClients(test.address, 100, accepted -> {
                    test.report("accepted");
                    return costly(test, served);
                });
                return nowNs -> {
                    turns.add(served.getAndSet(0));
                    return Long.MAX_VALUE;
                };
            });
            var sockets = new ArrayList<Socket>();
            for (int i = 0; i < SOCKETS; i++) {
                sockets.add(test.dial());
                test.expect("accepted");
            }
            var thaw = new CompletableFuture<Boolean>().completeOnTimeout(false, 20, TimeUnit.SECONDS);
            test.loop.execute(() -> {
                test.report("frozen");
                thaw.join();
            });
            test.expect("frozen");
            for (Socket socket : sockets) {
                socket.getOutputStream().write(frames("x"));
                socket.close();
            }
            thaw.complete(true);

            test.expect(Collections.nCopies(SOCKETS, "served").toArray(String[]::new));
            assertThat(test.call(() -> Collections.max(turns))).isEqualTo(1);
        }
    }

    @Test
    void theOldestUnfinishedInputGivesWayOnceAnOwnerKeepsTooMuch() throws Exception {
        assertOneOfTwoIsClosed(40 << 20);
    }

    @Test
    void whatItKeepsOnOtherLoopsCountsToo() throws Exception {
        Share.totalOf(ReadTurns.STRANGERS).addAndGet(Share.MAX_KEPT_ON_ALL_LOOPS);
        try {
            assertOneOfTwoIsClosed(600 << 10);
        } finally {
            Share.totalOf(ReadTurns.STRANGERS).addAndGet(-Share.MAX_KEPT_ON_ALL_LOOPS);
        }
    }

    private static void assertOneOfTwoIsClosed(int unfinishedBytes) throws Exception {
        try (var test = new TestLoop(Transport.best(), 0)) {
            test.loop.start(started -> {
                started.listenForClients(test.address, 100 << 20, accepted -> test);
                return TestLoop.IDLE;
            });
            byte[] unfinished = ByteBuffer.allocate(unfinishedBytes)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(90 << 20)
                    .array();
            try (Socket older = test.dial();
                    Socket newer = test.dial()) {
                older.getOutputStream().write(unfinished);
                newer.getOutputStream().write(unfinished);

                test.expect("closed");
            }
        }
    }

    private static LinkHandler costly(TestLoop test, AtomicInteger served) {
        return new LinkHandler() {
            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                for (long endNs = System.nanoTime() + WORK_NS; System.nanoTime() < endNs; ) {
                    LockSupport.parkNanos(WORK_NS);
                }
                served.incrementAndGet();
                test.report("served");
            }

            @Override
            public void onClosed(Link link) {}
        };
    }
}
