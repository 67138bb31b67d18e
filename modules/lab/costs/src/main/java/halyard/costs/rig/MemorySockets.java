package halyard.costs.rig;

import halyard.fakeruntime.FakeChannel;
import halyard.fakeruntime.FakeEvents;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.ReadGate;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** A {@link MemoryLoop}'s text connections. Their buffers are pooled, as a real socket's are. */
@SuppressWarnings("FutureReturnValueIgnored") // On its own thread a channel is registered at once.
final class MemorySockets {
    private final MemoryLoop loop;
    private final FakeEvents events;
    private final ArrayDeque<FakeChannel> withInput = new ArrayDeque<>();

    MemorySockets(MemoryLoop loop) {
        this.loop = loop;
        events = new FakeEvents(loop);
    }

    LinkHandler accept(Link link, Consumer<SocketChannel> watchInput, Consumer<SocketChannel> setUp) {
        var channel = new FakeChannel(link, PooledByteBufAllocator.DEFAULT);
        watchInput.accept(channel);
        ReadGate.of(channel).setNoOwner();
        setUp.accept(channel);
        events.register(channel);
        return readerOf(channel);
    }

    void adopt(SocketChannel channel) {
        var moved = (FakeChannel) channel;
        moved.link.detach().attach(loop, link -> readerOf(moved));
        events.register(moved);
        withInput.add(moved);
    }

    void read() {
        for (int left = withInput.size(); left > 0; left--) {
            FakeChannel channel = withInput.remove();
            if (channel.isRegistered() && channel.eventLoop() == events) {
                channel.serve();
                if (channel.hasInput()) {
                    withInput.add(channel);
                }
            }
        }
    }

    /** Returns when it needs the next turn. */
    long endTurn(long nowNs) {
        return events.runNow() > 0 || !withInput.isEmpty() ? nowNs : events.dueNs();
    }

    private LinkHandler readerOf(FakeChannel channel) {
        return new LinkHandler() {
            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                channel.onFrame(link, frame, length);
                withInput.add(channel);
            }

            @Override
            public void onClosed(Link link) {
                channel.onClosed(link);
                withInput.add(channel);
            }
        };
    }
}
