package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Stands in for a client's link while its channel passes from one loop to another, and keeps what comes meanwhile. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel that fails on the way is closed.
final class MovingLink extends ChannelInboundHandlerAdapter {
    /** For the client to take what it has been sent. */
    private static final long DRAIN_LIMIT_MS = 5000;

    private final SocketChannel channel;
    private final NettyLoop to;
    private final int maxFrameLength;
    private final Function<Link, LinkHandler> acceptor;
    /** On the heap, so that nothing has to be freed if the channel closes first. */
    private final ByteBuf input = Unpooled.buffer();

    MovingLink(SocketChannel channel, NettyLoop to, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        this.channel = channel;
        this.to = to;
        this.maxFrameLength = maxFrameLength;
        this.acceptor = acceptor;
    }

    void keep(DirectBuffer frame) {
        var bytes = new byte[frame.capacity()];
        frame.getBytes(0, bytes);
        input.writeIntLE(bytes.length).writeBytes(bytes);
    }

    void keep(ByteBuf more) {
        input.writeBytes(more);
    }

    void leave() {
        ReadGate.of(channel).setWanted(false);
        Future<?> limit =
                channel.eventLoop().schedule(() -> Sockets.abort(channel), DRAIN_LIMIT_MS, TimeUnit.MILLISECONDS);
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(drained -> {
            limit.cancel(false);
            // Not from inside the read or the write that is under way.
            channel.eventLoop().execute(this::cross);
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf more = (ByteBuf) message;
        keep(more);
        more.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Sockets.abort(channel);
    }

    private void cross() {
        if (channel.isActive()) {
            long emptyNs = channel.pipeline().remove(InputClock.class).sinceNs();
            channel.pipeline().remove(ReadGate.class);
            channel.deregister().addListener(left -> to.execute(() -> arrive(emptyNs)));
        }
    }

    private void arrive(long emptyNs) {
        to.sockets().takeIn(channel, emptyNs, () -> {
            channel.pipeline().remove(this);
            to.acceptMoved(channel, maxFrameLength, acceptor, input);
            ReadGate.of(channel).setWanted(true);
        });
    }
}
