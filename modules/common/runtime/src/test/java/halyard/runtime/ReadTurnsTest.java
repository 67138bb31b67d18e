package halyard.runtime;

import static halyard.runtime.TestLoop.frames;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTurnsTest {
    private static final int SOCKETS = 8;
    private static final int FRAMES = 80;

    /** The owner of each frame, in the order of their reading. */
    private final List<Integer> owners = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOwnerWithManySocketsIsReadNoFasterThanOneWithOneAndLosesNothing(boolean nativeIfAvailable) throws Exception {
        var sockets = new ArrayList<Socket>();
        try (var test = new TestLoop(nativeIfAvailable ? Transport.best() : Transport.NIO, 0)) {
            serve(test);
            for (int i = 0; i <= SOCKETS; i++) {
                sockets.add(test.dial());
                sockets.get(i).getOutputStream().write(frames(i < SOCKETS ? "1" : "2"));
                test.expect("owned");
            }
            CompletableFuture<Boolean> thaw = freeze(test);
            for (int i = 0; i <= SOCKETS; i++) {
                var many = new String[FRAMES];
                Arrays.fill(many, (i < SOCKETS ? "1" : "2").repeat(1020));
                sockets.get(i).getOutputStream().write(frames(many));
            }
            thaw.complete(true);
            test.expect("all read");

            // Every socket is read once before it is known to have more.
            assertThat(test.call(() -> owners.lastIndexOf(2))).isLessThan(4 * FRAMES);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void aBusySocketGetsMoreOfATurnThatQuietOnesHaveMadeLong() throws Exception {
        var sockets = new ArrayList<Socket>();
        try (var test = new TestLoop(Transport.best(), 0)) {
            var opened = new AtomicInteger();
            var busyFramesByTurn = new TreeMap<Long, Integer>();
            test.loop.start(started -> {
                started.listenForClients(
                        test.address,
                        2000,
                        accepted -> test.onFrames((link, frame, length) -> {
                            if (length == 0) {
                                link.setOwner(opened.incrementAndGet());
                                test.report("open");
                            } else if (length > 1) {
                                busyFramesByTurn.merge(test.loop.polls(), 1, Integer::sum);
                            }
                        }));
                return TestLoop.IDLE;
            });
            for (int i = 0; i <= ReadTurns.QUIET_READS_AN_ALLOWANCE; i++) {
                sockets.add(test.dial());
                sockets.get(i).getOutputStream().write(frames(""));
                test.expect("open");
            }
            CompletableFuture<Boolean> thaw = freeze(test);
            for (Socket quiet : sockets.subList(1, sockets.size())) {
                quiet.getOutputStream().write(frames("q"));
            }
            var many = new String[FRAMES + 1];
            Arrays.fill(many, "b".repeat(1020));
            many[FRAMES] = "";
            sockets.get(0).getOutputStream().write(frames(many));
            thaw.complete(true);
            test.expect("open");

            assertThat(test.call(() -> List.copyOf(busyFramesByTurn.values()))).startsWith(16, 32);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static CompletableFuture<Boolean> freeze(TestLoop test) throws Exception {
        var thaw = new CompletableFuture<Boolean>().completeOnTimeout(false, 20, TimeUnit.SECONDS);
        test.loop.execute(() -> {
            test.report("frozen");
            thaw.join();
        });
        test.expect("frozen");
        return thaw;
    }

    private void serve(TestLoop test) {
        test.loop.start(started -> {
            started.listenForClients(
                    test.address,
                    2000,
                    accepted -> test.onFrames((link, frame, length) -> {
                        int owner = frame.getByte(0) - '0';
                        if (length == 1) {
                            link.setOwner(owner);
                            test.report("owned");
                            return;
                        }
                        owners.add(owner);
                        if (owners.size() == (SOCKETS + 1) * FRAMES) {
                            test.report("all read");
                        }
                    }));
            return TestLoop.IDLE;
        });
    }
}
