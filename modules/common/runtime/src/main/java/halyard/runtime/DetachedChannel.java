package halyard.runtime;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stands in for the last handler of a client's channel, and keeps the messages that come meanwhile. The handlers before
 * it, such as TLS and decoders, stay with the channel. The acceptor adds a new last handler.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A channel that fails on the way is closed.
public final class DetachedChannel extends ChannelInboundHandlerAdapter implements Detached<Consumer<SocketChannel>> {
    /** For the client to take what it has been sent. */
    private static final long DRAIN_LIMIT_MS = 5000;

    private final SocketChannel channel;
    /** Messages, and failures to decode. */
    private final ArrayDeque<Object> kept = new ArrayDeque<>(2);

    private boolean hasOnlyLogon;

    private DetachedChannel(SocketChannel channel, ChannelHandler last, Object first, boolean isLogon) {
        this.channel = channel;
        kept.add(first);
        hasOnlyLogon = isLogon;
        ReadGate gate = ReadGate.of(channel);
        gate.setWanted(false);
        gate.setAfterInput(() -> {}); // A client may leave right behind its cancels.
        channel.pipeline().replace(last, null, this);
    }

    /** The handler is given nothing more. The next one is first given this message. */
    public static DetachedChannel withRequest(SocketChannel channel, ChannelHandler last, Object request) {
        return new DetachedChannel(channel, last, request, false);
    }

    /** The same, but if its client leaves with no more to say, the channel is closed and costs no other loop. */
    public static DetachedChannel withLogon(SocketChannel channel, ChannelHandler last, Object logon) {
        return new DetachedChannel(channel, last, logon, true);
    }

    /** Takes a message for the next handler. */
    public void keep(Object message) {
        kept.add(message);
        hasOnlyLogon = false;
    }

    @Override
    public void attach(Loop to, Consumer<SocketChannel> acceptor) {
        ChannelLoop next = ForwardingLoop.unwrap(to, ChannelLoop.class);
        Future<?> limit =
                channel.eventLoop().schedule(() -> Sockets.abort(channel), DRAIN_LIMIT_MS, TimeUnit.MILLISECONDS);
        // Not from inside the read or the write that is under way.
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(drained -> {
            limit.cancel(false);
            channel.eventLoop().execute(() -> leave(next, acceptor));
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        keep(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        keep(cause);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        while (!kept.isEmpty()) {
            ReferenceCountUtil.release(kept.remove());
        }
    }

    private void leave(ChannelLoop to, Consumer<SocketChannel> acceptor) {
        // Once it is deregistered nothing more is read, so the gate can be emptied.
        channel.deregister().addListener(left -> {
            boolean hasEnded = !channel.isActive() || ReadGate.of(channel).drain();
            if (!channel.isActive() || (hasEnded && hasOnlyLogon)) {
                discard();
            } else {
                long emptyNs = channel.pipeline().remove(InputClock.class).sinceNs();
                channel.pipeline().remove(ReadGate.class);
                to.admit(() -> to.register(channel, () -> arrive(to, emptyNs, hasEnded, acceptor)));
            }
        });
    }

    private void arrive(ChannelLoop loop, long emptyNs, boolean hasEnded, Consumer<SocketChannel> acceptor) {
        if (!channel.isActive()) {
            discard();
            return;
        }
        loop.watchInput(channel, emptyNs);
        ReadGate gate = ReadGate.of(channel);
        gate.setNoOwner();
        gate.setAfterInput(null);
        gate.setWanted(true);
        ChannelHandlerContext own = channel.pipeline().context(this);
        var messages = new ArrayDeque<>(kept);
        kept.clear();
        acceptor.accept(channel);
        gate.charge(() -> {
            for (Object message : messages) {
                if (message instanceof Throwable failure) {
                    own.fireExceptionCaught(failure);
                } else {
                    own.fireChannelRead(message);
                }
            }
        });
        own.fireChannelReadComplete();
        channel.pipeline().remove(this);
        if (hasEnded) {
            gate.endInput();
        }
    }

    /** Netty empties the pipeline only of a channel that closes while it is registered. */
    private void discard() {
        channel.unsafe().close(channel.unsafe().voidPromise());
        while (channel.pipeline().last() != null) {
            channel.pipeline().removeLast();
        }
    }
}
