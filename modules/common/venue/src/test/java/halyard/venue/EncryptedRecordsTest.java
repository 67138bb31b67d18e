package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.management.ThreadMXBean;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What passes over a connection once its handshake is over. The JDK's own TLS plays the client. */
class EncryptedRecordsTest {
    private final TestVenue files;
    private final Security security;
    private final Address address;
    private final Random random = new Random(1);
    private boolean flipsABit;

    EncryptedRecordsTest(@TempDir Path root) {
        files = new TestVenue(root);
        Venue venue = files.read();
        security = venue.credentials().ofNode("gateway").encryptingLoopback();
        address = venue.gateways().get(0).address();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void framesOfAnySizeSurviveAnySplitOfTheRecords(String protocol) throws IOException {
        try (var node = new EchoNode("gateway", security, address, true);
                SSLSocket client = dial(protocol)) {
            for (int length : new int[] {0, 1, 16_368, 16_369, 16_370, 16_380, 16_381, 1_000_000, 2}) {
                assertEchoes(client, length);
                if (protocol.equals("TLSv1.3")) {
                    client.startHandshake(); // Both ends change their keys.
                }
            }
            assertThat(node.notices).isEmpty();
        }
    }

    @Test
    void aChangedRecordEndsItsConnectionAndNoOther() throws IOException {
        try (var node = new EchoNode("gateway", security, address, true);
                SSLSocket victim = dial("TLSv1.3");
                SSLSocket other = dial("TLSv1.3")) {
            assertEchoes(victim, 10);
            assertEchoes(other, 10);

            flipsABit = true;
            victim.getOutputStream().write(frame("changed"));
            flipsABit = false;

            assertThat(nextByteOrEnd(victim)).isEqualTo(-1);
            assertEchoes(other, 10);
            assertThat(node.notices).singleElement().asString().startsWith("TLS with");
        }
    }

    @Test
    void aPausedConnectionIsNotRead() throws Exception {
        var reads = new AtomicInteger();
        var first = new CompletableFuture<Boolean>();
        try (var loop = new NettyLoop("pausing", 0, first::completeExceptionally)) {
            loop.secureWith(security);
            loop.start(started -> {
                loop.sockets()
                        .listenForClients(
                                address,
                                channel -> channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                                    @Override
                                    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                                        channel.config().setAutoRead(false);
                                        reads.incrementAndGet();
                                        first.complete(true);
                                    }
                                }));
                return nowNs -> Long.MAX_VALUE;
            });
            try (SSLSocket client = dial("TLSv1.3")) {
                client.getOutputStream().write(1);
                first.get(20, TimeUnit.SECONDS);
                client.getOutputStream().write(2);
                Thread.sleep(100);
                assertThat(reads).hasValue(1);
            }
        }
    }

    @Test
    void recordsMakeNoGarbage() throws Exception {
        assumeThat(OpenSsl.isAvailable()).isTrue();
        var rally = new Rally();
        try (var loop = new NettyLoop("rally", 0, rally.bytesPerFrame::completeExceptionally)) {
            loop.secureWith(security.forRehearsal().encryptingLoopback());
            loop.start(started -> {
                started.listen(address, Long.BYTES, link -> rally);
                started.connect(address, Long.BYTES, rally);
                return nowNs -> Long.MAX_VALUE;
            });
            // The smallest object takes 16 bytes.
            assertThat(rally.bytesPerFrame.get(60, TimeUnit.SECONDS)).isLessThan(8);
        }
    }

    private void assertEchoes(SSLSocket client, int length) throws IOException {
        var text = new StringBuilder();
        random.ints(length, 'a', 'z').forEach(text::appendCodePoint);
        client.getOutputStream().write(frame(text.toString()));
        byte[] expected = frame("gateway [] " + text);
        assertThat(client.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    }

    private static int nextByteOrEnd(SSLSocket socket) throws IOException {
        try {
            return socket.getInputStream().read();
        } catch (SSLException alert) {
            return -1;
        }
    }

    private static byte[] frame(String text) {
        return ByteBuffer.allocate(Integer.BYTES + text.length())
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(text.length())
                .put(text.getBytes(StandardCharsets.US_ASCII))
                .array();
    }

    private SSLSocket dial(String protocol) throws IOException {
        var wire = new Socket(address.host(), address.port()) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new InPieces(super.getOutputStream());
            }
        };
        wire.setTcpNoDelay(true);
        wire.setSoTimeout((int) EchoNode.LIMIT.toMillis());
        var jdk = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.folder.authorityCertificate().toFile())
                .build();
        var client =
                (SSLSocket) jdk.context().getSocketFactory().createSocket(wire, address.host(), address.port(), true);
        client.setEnabledProtocols(new String[] {protocol});
        return client;
    }

    private final class InPieces extends FilterOutputStream {
        InPieces(OutputStream wire) {
            super(wire);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (flipsABit) {
                bytes[offset + length - 1] ^= 1;
            }
            for (int at = 0; at < length; ) {
                int piece = Math.min(length - at, 1 + random.nextInt(1 << random.nextInt(14)));
                out.write(bytes, offset + at, piece);
                at += piece;
            }
        }
    }

    /** Both ends of one link, which send each frame back. */
    private static final class Rally implements LinkHandler {
        private static final int WARM_UP = 2_000;

        /** Compiling allocates on this thread too, once and at a time of its own, so many frames are judged. */
        private static final int MEASURED = 100_000;

        final CompletableFuture<Long> bytesPerFrame = new CompletableFuture<>();

        private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        private int frames;
        private long bytesBefore;

        @Override
        public void onOpen(Link link) {
            send(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            if (++frames == WARM_UP) {
                bytesBefore = threads.getCurrentThreadAllocatedBytes();
            }
            if (frames < WARM_UP + MEASURED) {
                send(link);
            } else {
                bytesPerFrame.complete((threads.getCurrentThreadAllocatedBytes() - bytesBefore) / MEASURED);
            }
        }

        @Override
        public void onClosed(Link link) {}

        private static void send(Link link) {
            link.claim(Long.BYTES).putLong(0, 0);
            link.commit(Long.BYTES);
        }
    }
}
