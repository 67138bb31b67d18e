package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLSession;

/**
 * On loopback, members prove who they are and then drop TLS, since there is no wire to tap. When its side of the
 * handshake is over, each end sends one byte that begins no TLS record, and plain frames behind it. This stands in
 * front of the TLS handler and feeds it whole records, so that it swallows none of them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure reaches the pipeline.
final class PlainAfterHandshake extends ByteToMessageDecoder {
    private static final int PLAIN_FOLLOWS = 0;
    private static final int FIRST_RECORD_TYPE = 20;
    private static final int LAST_RECORD_TYPE = 23;
    private static final int RECORD_HEADER = 5;

    private final SslHandler tls;
    private final BiConsumer<ChannelHandlerContext, SSLSession> onProven;
    private boolean proven;

    PlainAfterHandshake(SslHandler tls, BiConsumer<ChannelHandlerContext, SSLSession> onProven) {
        this.tls = tls;
        this.onProven = onProven;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws NotSslRecordException {
        int type = in.getUnsignedByte(in.readerIndex());
        if (proven && type == PLAIN_FOLLOWS) {
            in.skipBytes(1);
            context.pipeline().remove(this); // That passes on what is left.
        } else if (type < FIRST_RECORD_TYPE || type > LAST_RECORD_TYPE) {
            in.skipBytes(in.readableBytes());
            throw new NotSslRecordException();
        } else if (in.readableBytes() >= RECORD_HEADER) {
            int length = RECORD_HEADER + in.getUnsignedShort(in.readerIndex() + RECORD_HEADER - Short.BYTES);
            if (in.readableBytes() >= length) {
                take(context, in.readSlice(length));
            }
        }
    }

    /** Records after the handshake are only tickets for resuming it, or an alert before a close. */
    private void take(ChannelHandlerContext context, ByteBuf record) {
        if (proven) {
            return;
        }
        context.fireChannelRead(record.copy());
        if (tls.handshakeFuture().isSuccess() && context.channel().isActive()) {
            proven = true;
            SSLSession session = tls.engine().getSession();
            context.pipeline().remove(tls);
            context.writeAndFlush(context.alloc().directBuffer(1).writeByte(PLAIN_FOLLOWS));
            onProven.accept(context, session);
        }
    }
}
