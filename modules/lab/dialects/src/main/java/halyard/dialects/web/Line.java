package halyard.dialects.web;

import halyard.load.dialect.Answers;
import halyard.load.dialect.Dialect;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One socket of a load. Its end is the end of its whole conversation. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
abstract class Line extends ChannelInboundHandlerAdapter {
    private static final WriteBufferWaterMark NEVER_FULL = new WriteBufferWaterMark(1 << 30, 1 << 30);

    final Dialect.Logon logon;
    final Answers answers;

    private @Nullable SocketChannel channel;
    private boolean closed;

    Line(Dialect.Logon logon, Answers answers) {
        this.logon = logon;
        this.answers = answers;
    }

    abstract void onOpen();

    abstract void onMessage(Object message);

    final void dial(ChannelHandler... codecs) {
        logon.loop()
                .sockets()
                .dialAsClient(
                        logon.address(),
                        socket -> {
                            channel = socket;
                            socket.config().setWriteBufferWaterMark(NEVER_FULL);
                            socket.pipeline().addLast(codecs).addLast(this);
                        },
                        answers::broken);
    }

    final SocketChannel channel() {
        return Objects.requireNonNull(channel);
    }

    final void write(Object message) {
        channel().write(message, channel().voidPromise());
    }

    public final void flush() {
        channel().flush();
    }

    public final int backlog() {
        return channel == null || !channel.isActive()
                ? 0
                : (int) (NEVER_FULL.high() + 1 - channel.bytesBeforeUnwritable());
    }

    public final void close() {
        closed = true;
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public final void channelActive(ChannelHandlerContext context) {
        if (closed) {
            context.close();
        } else {
            onOpen();
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (!closed) {
                onMessage(message);
            }
        } catch (RuntimeException failure) {
            logon.loop().fail(failure);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        answers.broken();
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        answers.broken();
    }
}
