package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Netty's own TLS, where {@link NativeTls} can't be had. As there, a peer's goodbye ends only the input. */
final class FallbackTls extends SslHandler {
    private static final byte ALERT_RECORD = 21;

    private boolean inputEnded;

    @SuppressWarnings("FutureReturnValueIgnored") // It is the same future.
    FallbackTls(SSLEngine engine) {
        super(engine);
        sslCloseFuture().addListener(notified -> {
            if (notified.isSuccess()) {
                ReadGate.onCloseNotify(sslCloseFuture().getNow());
            }
        });
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (inputEnded) {
            in.skipBytes(in.readableBytes());
        } else if (startsWithAlert(in)) {
            // The JDK's TLS 1.2 would answer it at once, and refuse to send what is still owed.
            inputEnded = true;
            in.skipBytes(in.readableBytes());
            ReadGate.onCloseNotify(context.channel());
        } else {
            super.decode(context, in, out);
        }
    }

    /** Netty takes one whole record at a time. Only TLS 1.2 shows a record's kind. */
    private boolean startsWithAlert(ByteBuf in) {
        return in.isReadable()
                && in.getByte(in.readerIndex()) == ALERT_RECORD
                && handshakeFuture().isSuccess()
                && engine().getSession().getProtocol().equals("TLSv1.2");
    }
}
