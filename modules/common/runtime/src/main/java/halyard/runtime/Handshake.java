package halyard.runtime;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLSession;

/** Keeps a connection from the handlers behind it until TLS has shown who is there. Then it leaves the pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing more can be done if closing fails.
final class Handshake extends ChannelInboundHandlerAdapter {
    private static final long LIMIT_MS = 5000;

    private final SslHandler tls;
    private final boolean encrypts;
    private final Predicate<SSLSession> admit;
    private final Consumer<String> onRefusal;
    private boolean refused;

    private Handshake(SslHandler tls, boolean encrypts, Predicate<SSLSession> admit, Consumer<String> onRefusal) {
        this.tls = tls;
        this.encrypts = encrypts;
        this.admit = admit;
        this.onRefusal = onRefusal;
    }

    /** {@code admit} has the last word, and may add handlers. They then hear that the channel is active. */
    static void begin(
            SocketChannel channel,
            SslHandler tls,
            boolean encrypts,
            Predicate<SSLSession> admit,
            Consumer<String> onRefusal) {
        tls.setHandshakeTimeoutMillis(LIMIT_MS);
        var handshake = new Handshake(tls, encrypts, admit, onRefusal);
        if (!encrypts) {
            channel.pipeline().addLast(new PlainAfterHandshake(tls, handshake::open));
        }
        channel.pipeline().addLast(tls, handshake);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {}

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent end) {
            if (!end.isSuccess()) {
                exceptionCaught(context, end.cause());
            } else if (encrypts) {
                open(context, tls.engine().getSession());
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A caller that gives a dial up, or a probe of the port, is no news.
        boolean gaveUp = context.channel().isOpen() && ((SocketChannel) context.channel()).isOutputShutdown();
        if (!refused && !gaveUp && !(rootOf(cause) instanceof ClosedChannelException)) {
            onRefusal.accept(describe(cause));
        }
        refused = true;
        context.close();
    }

    private void open(ChannelHandlerContext anyContext, SSLSession session) {
        ChannelHandlerContext context = anyContext.pipeline().context(this);
        if (!refused && admit.test(session)) {
            context.pipeline().remove(this);
            context.fireChannelActive();
        } else {
            exceptionCaught(context, new SecurityException("its credentials are not those in the venue file"));
        }
    }

    /** Netty's own words for bytes that are not TLS quote them, and they may be a firm's key. */
    static String describe(Throwable failure) {
        Throwable cause = rootOf(failure);
        return cause instanceof NotSslRecordException
                ? "it does not speak TLS"
                : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    private static Throwable rootOf(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? failure : rootOf(cause);
    }
}
