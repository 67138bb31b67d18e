package halyard.web.net;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FreePorts;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.Login;
import halyard.orders.KeyRole;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.venue.Firm;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeersTest {
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final NettyLoop loop = new NettyLoop("test", 0, failures::add);
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private int port;

    /** A message is one byte: first the number of a firm, and then megabytes to hold. A zero makes it throw, and -1 takes a whole turn. */
    private final class Script implements Peer.Protocol {
        private final Peer peer;

        Script(Peer peer) {
            this.peer = peer;
        }

        @Override
        public void onMessage(Object message) {
            int number = ((ByteBuf) message).readByte();
            if (number == 0) {
                throw new IllegalStateException("a protocol's bug");
            } else if (number == -1) {
                LockSupport.parkNanos(30_000_000);
                // As when TLS has read the client's end behind its requests, and the first answer can't be written.
                peer.channel()
                        .eventLoop()
                        .execute(() -> peer.channel().pipeline().fireExceptionCaught(new IOException()));
            } else if (peer.isStranger()) {
                peer.admit(new Login(new Firm(number, "firm", 1, 1, List.of()), "key", KeyRole.TRADING));
            } else {
                peer.hold(number << 20);
            }
            events.add("done");
        }

        @Override
        public void onSweep() {}

        @Override
        public void onMalformed(DecoderException problem) {
            peer.close();
        }

        @Override
        public void onClosed() {
            events.add("closed one of firm " + peer.firm());
        }

        @Override
        public int keptBytes() {
            return 0;
        }
    }

    @BeforeEach
    void start() {
        port = FreePorts.one().port();
        loop.start(started -> {
            var peers = new Peers(
                    loop,
                    Peers.Limits.DEFAULT,
                    new SharedLimits(GatewaySettings.DEFAULT),
                    failure -> events.add(failure.toString()));
            loop.sockets().listenForText(new Address("127.0.0.1", port), channel -> {
                Peer peer = peers.accept(channel);
                peer.speak(new Script(peer));
                channel.pipeline().addLast(new FixedLengthFrameDecoder(1), peer);
            });
            return peers::work;
        });
    }

    @AfterEach
    void stop() throws IOException {
        loop.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void theFirmThatHoldsTheMostLosesAConnectionThoughAnothersIsLarger() throws Exception {
        send(connect(1), 30);

        for (int i = 0; i < 10; i++) {
            send(connect(2), 10);
        }

        assertThat(next()).isEqualTo("closed one of firm 2");
    }

    @Test
    void aFailureClosesOnlyItsConnection() throws Exception {
        Socket sound = connect(1);

        connect(2).getOutputStream().write(0);

        assertThat(next()).contains("a protocol's bug");
        assertThat(next()).isEqualTo("closed one of firm 2");
        send(sound, 1);
    }

    @Test
    void whatWasReadBeforeAConnectionBrokeIsStillHandled() throws Exception {
        connect(1).getOutputStream().write(new byte[] {-1, -1, -1, -1});

        for (int i = 0; i < 4; i++) {
            assertThat(next()).isEqualTo("done");
        }
        assertThat(next()).isEqualTo("closed one of firm 1");
    }

    private Socket connect(int firm) throws Exception {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        send(socket, firm);
        return socket;
    }

    private void send(Socket socket, int number) throws Exception {
        socket.getOutputStream().write(number);
        assertThat(next()).isEqualTo("done");
    }

    private String next() throws InterruptedException {
        return Objects.requireNonNull(events.poll(20, TimeUnit.SECONDS), "nothing happened");
    }
}
