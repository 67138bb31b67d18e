package halyard.fakeruntime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.InputClock;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.ReadGate;
import halyard.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
final class FakeChannelLoopTest implements LinkHandler {
    private static final long MS = 1_000_000;
    private static final Address ADDRESS = new Address("server", 1);

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop process = world.newLoop("server", 0);
    private final List<ChannelLoop> servers = new ArrayList<>();
    private final List<SocketChannel> accepted = new ArrayList<>();
    private final StringBuilder serverRead = new StringBuilder();
    private final List<String> clientHeard = new ArrayList<>();
    private final Link link;
    private long inputAgeNs;

    FakeChannelLoopTest() {
        FakeChannelLoop.spawn(process, loop -> {
            servers.add(loop);
            loop.listenForText(ADDRESS, channel -> accept(loop, channel));
            return nowNs -> Long.MAX_VALUE;
        });
        link = dial();
    }

    @Test
    void inputWaitsWhileItIsNotWanted() {
        send("a");
        ReadGate.of(accepted.get(0)).setWanted(false);
        send("b");
        assertThat(serverRead).hasToString("a");

        ReadGate.of(accepted.get(0)).setWanted(true);
        world.runFor(MS);
        assertThat(serverRead).hasToString("ab");
    }

    @Test
    void inputThatWaitedThroughAPauseIsKnownToBeOld() {
        for (int pauses = 0; pauses < 8; pauses++) {
            process.pause();
            send("a");
            world.runFor(3000 * MS);
            process.resume();
            world.runFor(MS);
            assertThat(inputAgeNs).isGreaterThan(3000 * MS);
        }
    }

    @Test
    void aGentleCloseEndsTheOutputAndLingersByTheFakeClock() {
        servers.get(0).execute(() -> {
            accepted.get(0).write(Unpooled.copiedBuffer("bye", US_ASCII));
            Sockets.closeGently(accepted.get(0));
        });
        world.runFor(990 * MS);
        assertThat(clientHeard).containsExactly("bye", "");

        world.runFor(20 * MS);
        assertThat(clientHeard).containsExactly("bye", "", "closed");
    }

    @Test
    void aPortThatHasStoppedListeningRefusesOnlyNewConnections() {
        servers.get(0).stopListening(ADDRESS);
        dial();
        send("a");

        assertThat(clientHeard).containsExactly("closed");
        assertThat(serverRead).hasToString("a");
    }

    @Test
    void aFailureThatAHandlerWouldSurviveFailsTheRun() {
        assertThatThrownBy(() -> send("fail")).hasRootCauseMessage("a bug");
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        clientHeard.add(frame.getStringWithoutLengthAscii(0, length));
    }

    @Override
    public void onClosed(Link closed) {
        clientHeard.add("closed");
    }

    private Link dial() {
        Link dialled = world.newLoop("client", 0).connect(ADDRESS, 100, this);
        world.runFor(5 * MS);
        return dialled;
    }

    private void send(String text) {
        link.commit(link.claim(text.length()).putStringWithoutLengthAscii(0, text));
        world.runFor(5 * MS);
    }

    private void accept(ChannelLoop loop, SocketChannel channel) {
        accepted.add(channel);
        channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                serverRead.append(input.toString(US_ASCII));
                inputAgeNs = loop.nanoTime() - InputClock.of(channel).sinceNs();
                if (serverRead.indexOf("fail") >= 0) {
                    loop.survive("closes a connection", new IllegalStateException("a bug"));
                }
            }
        });
    }
}
