package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** A real loop whose callbacks report to the test's thread. As a link handler, it reports what it hears. */
final class TestLoop implements AutoCloseable, LinkHandler {
    static final Duty IDLE = nowNs -> Long.MAX_VALUE;

    final NettyLoop loop;
    private final Socket reservation = reservePort();
    final Address address = new Address("127.0.0.1", reservation.getLocalPort());
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();

    TestLoop(Transport transport, long spinNs) {
        loop = new NettyLoop("test", spinNs, failure -> report("failed: " + failure.getMessage()), transport);
    }

    void serve(int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        loop.start(started -> {
            started.listen(address, maxFrameLength, acceptor);
            return IDLE;
        });
    }

    Socket dial() throws IOException {
        Socket socket = new Socket(address.host(), address.port());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(20_000);
        return socket;
    }

    <T> T call(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, loop::execute)
                .orTimeout(20, TimeUnit.SECONDS)
                .join();
    }

    void report(String report) {
        reports.add(report);
    }

    void expect(String... expected) throws InterruptedException {
        for (String report : expected) {
            assertThat(reports.poll(20, TimeUnit.SECONDS)).isEqualTo(report);
        }
    }

    void closeAndExpectNoMore() {
        close();
        assertThat(reports).isEmpty();
    }

    @Override
    public void onOpen(Link link) {
        report("open");
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        report(frame.getStringWithoutLengthAscii(0, length));
    }

    @Override
    public void onOversizedFrame(Link link, long length) {
        send(link, "too long: " + length);
    }

    @Override
    public void onClosed(Link link) {
        report("closed");
    }

    @Override
    public void close() {
        loop.close();
        try {
            reservation.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A handler that acts on frames, and reports its link's end. */
    LinkHandler onFrames(FrameAction action) {
        return new LinkHandler() {
            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                action.accept(link, frame, length);
            }

            @Override
            public void onClosed(Link link) {
                report("closed");
            }
        };
    }

    interface FrameAction {
        void accept(Link link, DirectBuffer frame, int length);
    }

    static void send(Link link, String text) {
        link.commit(link.claim(text.length()).putStringWithoutLengthAscii(0, text));
    }

    static byte[] frames(String... texts) {
        var bytes = ByteBuffer.allocate(
                Arrays.stream(texts).mapToInt(text -> 4 + text.length()).sum());
        for (String text : texts) {
            bytes.order(ByteOrder.LITTLE_ENDIAN).putInt(text.length()).put(text.getBytes(StandardCharsets.US_ASCII));
        }
        return bytes.array();
    }

    /** Linux gives a bound port to no other socket that asks for any, yet lets a listener that names it share it. */
    private static Socket reservePort() {
        try {
            var socket = new Socket();
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            return socket;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
