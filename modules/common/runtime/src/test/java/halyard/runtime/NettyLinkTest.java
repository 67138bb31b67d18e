package halyard.runtime;

import static halyard.runtime.TestLoop.frames;
import static halyard.runtime.TestLoop.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {true, false})
class NettyLinkTest {
    private final Transport transport;
    private final TestLoop test;

    NettyLinkTest(boolean nativeIfAvailable) {
        transport = nativeIfAvailable ? Transport.best() : Transport.NIO;
        test = new TestLoop(transport, 0);
    }

    @AfterEach
    void stop() {
        test.close();
    }

    @Test
    void framesSurviveAnySplitOfTheStream() throws Exception {
        String[] texts = {"a", "", "x".repeat(100_000), "", "bc", "y".repeat(32_765), "end"};
        byte[] bytes = frames(texts);
        test.serve(100_000, link -> test);
        var random = new Random(1);
        for (int maxPiece : new int[] {3, 5000, bytes.length}) {
            try (Socket socket = test.dial()) {
                for (int at = 0; at < bytes.length; ) {
                    int piece = Math.min(bytes.length - at, 1 + random.nextInt(maxPiece));
                    socket.getOutputStream().write(bytes, at, piece);
                    at += piece;
                }
            }
            test.expect(texts);
            test.expect("closed");
        }
    }

    @Test
    void aLinkThatMovesToAnotherLoopLosesAndRepeatsNoFrameEitherWay() throws Exception {
        String farewell = "f".repeat(8_000_000);
        try (var other = new TestLoop(transport, 0)) {
            other.loop.start(started -> TestLoop.IDLE);
            Thread otherThread = other.call(Thread::currentThread);
            LinkHandler echo = other.onFrames((from, frame, length) -> {
                assertThat(Thread.currentThread()).isSameAs(otherThread);
                send(from, frame.getStringWithoutLengthAscii(0, length));
            });
            test.loop.start(started -> {
                started.listenForClients(
                        test.address,
                        100_000,
                        link -> test.onFrames((from, frame, length) -> {
                            if (length == 0) {
                                send(from, farewell);
                            } else {
                                from.detach().attach(other.loop, arrived -> echo);
                            }
                        }));
                return TestLoop.IDLE;
            });
            for (String first : List.of("move", "m".repeat(40_000))) {
                byte[] echoed = frames(first, "a", "b".repeat(30_000), "c");
                try (Socket socket = test.dial()) {
                    socket.getOutputStream().write(frames(""));
                    socket.getOutputStream().write(echoed);
                    assertThat(socket.getInputStream().readNBytes(4 + farewell.length()))
                            .isEqualTo(frames(farewell));
                    assertThat(socket.getInputStream().readNBytes(echoed.length))
                            .isEqualTo(echoed);
                    socket.getOutputStream().write(frames("later"));
                    assertThat(socket.getInputStream().readNBytes(9)).isEqualTo(frames("later"));
                }
                other.expect("closed");
            }
        }
        test.closeAndExpectNoMore();
    }

    @Test
    void aClientThatLeavesDuringAMoveIsStillHeard() throws Exception {
        try (var other = new TestLoop(transport, 0)) {
            other.loop.start(started -> TestLoop.IDLE);
            var left = new CompletableFuture<Boolean>().completeOnTimeout(false, 20, TimeUnit.SECONDS);
            test.loop.start(started -> {
                started.listenForClients(test.address, 100, link -> {
                    left.join();
                    return test.onFrames((from, frame, length) -> from.detach().attach(other.loop, arrived -> other));
                });
                return TestLoop.IDLE;
            });
            try (Socket socket = test.dial()) {
                socket.getOutputStream().write(frames("logon", "cancel"));
            }
            left.complete(true);

            other.expect("logon", "cancel", "closed");
        }
    }

    @Test
    void aFrameCannotBeReadPastItsEnd() throws Exception {
        test.serve(
                100,
                link -> test.onFrames((from, frame, length) -> {
                    assertThatThrownBy(() -> frame.getByte(length)).isInstanceOf(IndexOutOfBoundsException.class);
                    test.report("capacity " + frame.capacity());
                }));
        try (Socket socket = test.dial()) {
            socket.getOutputStream().write(frames("abc", "", "defg"));
            test.expect("capacity 3", "capacity 0", "capacity 4");
        }
    }

    @Test
    void theLastWordOnAnOversizedFrameReachesASenderThatKeepsSending() throws Exception {
        test.serve(100, link -> test);
        try (Socket socket = test.dial()) {
            socket.getOutputStream().write(new byte[] {-1, -1, -1, -1});
            socket.getOutputStream().write(new byte[1_000_000]);
            assertThat(socket.getInputStream().readAllBytes()).isEqualTo(frames("too long: 4294967295"));
        }
        test.expect("closed");
        test.closeAndExpectNoMore();
    }

    @Test
    void closingFlushesStopsDeliveryAndIsAnnouncedOnceAndLater() throws Exception {
        test.serve(
                100,
                link -> test.onFrames((from, frame, length) -> {
                    send(from, "bye");
                    from.close();
                    from.close();
                    send(from, "dropped");
                    test.report("open: " + from.isOpen());
                }));
        try (Socket socket = test.dial()) {
            socket.getOutputStream().write(frames("one", "two"));
            assertThat(socket.getInputStream().readAllBytes()).isEqualTo(frames("bye"));
        }
        test.expect("open: false", "closed");
        test.closeAndExpectNoMore();
    }

    @Test
    void anAcceptorMayTurnItsLinkAway() throws Exception {
        test.serve(100, link -> {
            send(link, "full");
            link.close();
            return test;
        });
        try (Socket socket = test.dial()) {
            assertThat(socket.getInputStream().readAllBytes()).isEqualTo(frames("full"));
        }
        test.expect("closed");
    }

    @Test
    void anOutgoingLinkDropsFramesUntilItIsOpen() throws Exception {
        test.serve(100, link -> test.onFrames((from, frame, length) -> send(from, "got " + length)));
        for (String host : List.of("127.0.0.1", "localhost")) {
            Link link = test.call(() -> {
                Link dialed = test.loop.connect(new Address(host, test.address.port()), 100, test);
                send(dialed, "early");
                return dialed;
            });
            test.expect("open");
            test.loop.execute(() -> send(link, "hi"));
            test.expect("got 2");
            test.loop.execute(link::close);
            test.expect("closed", "closed");
        }
    }

    @Test
    void aRefusedOrAbandonedConnectionOnlyHearsThatItClosed() throws Exception {
        test.loop.start(loop -> TestLoop.IDLE);
        test.loop.execute(() -> test.loop.connect(test.address, 100, test));
        test.expect("closed");
        test.loop.execute(() -> {
            test.loop.listen(test.address, 100, link -> test);
            test.loop.connect(test.address, 100, test).close();
        });
        test.expect("closed", "closed");
        test.closeAndExpectNoMore();
    }

    @Test
    void backlogCountsWhatAStalledReaderHasNotTakenAndNothingIsLost() throws Exception {
        var accepted = new CompletableFuture<Link>();
        test.serve(100, link -> {
            accepted.complete(link);
            return test;
        });
        String text = "z".repeat(996);
        int count = 20_000;
        try (Socket socket = test.dial()) {
            Link link = accepted.join();
            assertThat(test.call(() -> {
                        Collections.nCopies(count, text).forEach(each -> send(link, each));
                        return link.backlog();
                    }))
                    .isEqualTo(count * 1000);
            // A command may join the turn of the one before it, whose flush is then still to come.
            test.call(() -> {
                link.flush();
                return true;
            });
            assertThat(test.call(link::backlog)).isBetween(1, count * 1000 - 1);
            test.loop.execute(() -> send(link, "behind the stall"));

            for (int i = 0; i < count; i++) {
                assertThat(socket.getInputStream().readNBytes(1000)).isEqualTo(frames(text));
            }
            assertThat(socket.getInputStream().readNBytes(20)).isEqualTo(frames("behind the stall"));
            assertThat(test.call(link::backlog)).isZero();
        }
    }

    @Test
    void aDutyThatWaitsOnItsBacklogGetsATurnWhenItDrains() throws Exception {
        List<Link> accepted = new ArrayList<>();
        test.loop.start(loop -> {
            loop.listen(test.address, 100, link -> {
                accepted.add(link);
                return test;
            });
            return nowNs -> {
                while (!accepted.isEmpty()
                        && accepted.get(0).isOpen()
                        && accepted.get(0).backlog() < 10_000) {
                    send(accepted.get(0), "x".repeat(1000));
                }
                return Long.MAX_VALUE;
            };
        });
        try (Socket socket = test.dial()) {
            assertThat(socket.getInputStream().readNBytes(20_000_000)).hasSize(20_000_000);
        }
    }

    @Test
    void aFailingHandlerStopsTheLoopBeforeItsHalfDoneWorkLeaves() throws Exception {
        test.serve(
                100,
                link -> test.onFrames((from, frame, length) -> {
                    test.report("frame");
                    send(from, "half done");
                    throw new IllegalStateException("broken");
                }));
        try (Socket socket = test.dial()) {
            socket.getOutputStream().write(frames("one", "two"));
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
        test.expect("frame", "failed: broken");
        test.closeAndExpectNoMore();
    }

    @Test
    void committingMoreThanWasClaimedIsABug() throws Exception {
        test.serve(100, link -> {
            link.claim(4);
            link.commit(5);
            return test;
        });
        try (Socket unused = test.dial()) {
            test.expect("failed: cannot commit 5 bytes: 4 are claimed");
        }
    }

    @Test
    void aPortInUseFailsTheStartAndIsFreeAfterClose() {
        test.serve(100, link -> test);
        Function<Loop, Duty> listener = loop -> {
            loop.listen(test.address, 100, link -> test);
            return TestLoop.IDLE;
        };
        try (var second = new NettyLoop("second", 0, failure -> test.report("told twice"))) {
            assertThatThrownBy(() -> second.start(listener)).hasMessageContaining("cannot listen on " + test.address);
        }
        test.closeAndExpectNoMore();
        try (var third = new NettyLoop("third", 0, failure -> {})) {
            third.start(listener);
        }
    }
}
