package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import java.lang.reflect.Field;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * TLS that makes no garbage. Netty shakes hands and says goodbye. In between, bytes go straight to BoringSSL and back,
 * because an {@link SSLEngine} makes an object for each record, and Netty several more.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure reaches the promise or the pipeline.
final class NativeTls extends SslHandler {
    private static final int MAX_RECORD = 16 * 1024;
    /** More than a record's header and tag. Anything longer, such as a key update, spills into a further buffer. */
    private static final int RECORD_OVERHEAD = 128;

    private final ReferenceCountedOpenSslEngine engine;
    /** BoringSSL's port for encrypted bytes. It is freed with the engine. */
    private final long bio;

    private boolean closing;
    private boolean delivered;

    private NativeTls(ReferenceCountedOpenSslEngine engine, long bio) {
        super(engine);
        this.engine = engine;
        this.bio = bio;
    }

    /** Gives Netty's own handler for the JDK's TLS, for buffers without addresses, or for a version of Netty that keeps the BIO elsewhere. */
    static SslHandler around(SSLEngine engine) {
        if (!(engine instanceof ReferenceCountedOpenSslEngine boring)) {
            return new FallbackTls(engine);
        }
        // A ticket would travel with the first answer, and some clients read no further than it until more comes.
        SSL.setOptions(boring.sslPointer(), SSL.SSL_OP_NO_TICKET);
        try {
            Field bio = ReferenceCountedOpenSslEngine.class.getDeclaredField("networkBIO");
            return PooledMemory.HAS_ADDRESSES && bio.trySetAccessible()
                    ? new NativeTls(boring, bio.getLong(boring))
                    : new FallbackTls(engine);
        } catch (ReflectiveOperationException e) {
            return new FallbackTls(engine);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws Exception {
        if (!isEstablished() || !(message instanceof ByteBuf bytes)) {
            super.write(context, message, promise);
            return;
        }
        ByteBuf plain = withAddress(context, bytes);
        bytes.release();
        try {
            for (boolean more = true; more; ) {
                ByteBuf sealed = seal(context, plain);
                more = plain.isReadable() || SSL.bioLengthNonApplication(bio) > 0;
                // If one record fails, so does the last.
                context.write(sealed, more && !promise.isVoid() ? context.newPromise() : promise);
                // A write tells handlers that the channel is full, and one of them may close it.
                if (more && !isEstablished()) {
                    throw new SSLException("closed in the middle of a write");
                }
            }
        } finally {
            plain.release();
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) throws Exception {
        if (isEstablished()) {
            context.flush();
        } else {
            super.flush(context);
        }
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
        closing = true;
        super.close(context, promise);
    }

    @Override
    public ChannelFuture closeOutbound(ChannelPromise promise) {
        closing = true;
        return super.closeOutbound(promise);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (!handshakeFuture().isSuccess()) {
            super.decode(context, in, out);
            return;
        }
        ByteBuf sealed = withAddress(context, in);
        try {
            if (isEstablished() && !open(context, sealed, out)) {
                ReadGate.onCloseNotify(context.channel());
            }
        } finally {
            sealed.release();
            in.skipBytes(in.readableBytes());
        }
    }

    /** Netty would think that nothing came of the read, and ask for more although a handler has paused the input. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (delivered) {
            delivered = false;
            context.flush(); // The same read may have ended the handshake.
            context.fireChannelReadComplete();
        } else {
            super.channelReadComplete(context);
        }
    }

    private boolean isEstablished() {
        return !closing && handshakeFuture().isSuccess() && engine.sslPointer() != 0;
    }

    /** Encrypts up to one record, behind whatever BoringSSL itself still has to say. */
    private ByteBuf seal(ChannelHandlerContext context, ByteBuf plain) throws SSLException {
        int length = Math.min(plain.readableBytes(), MAX_RECORD);
        int room = SSL.bioLengthNonApplication(bio) + length + RECORD_OVERHEAD;
        ByteBuf sealed = context.alloc().directBuffer(room);
        SSL.bioSetByteBuffer(bio, sealed.memoryAddress(), room, true);
        try {
            SSL.bioFlushByteBuffer(bio);
            if (length > 0) {
                int result = SSL.writeToSSL(engine.sslPointer(), plain.memoryAddress() + plain.readerIndex(), length);
                if (result > 0) {
                    plain.skipBytes(result);
                } else if (SSL.getError(engine.sslPointer(), result) != SSL.SSL_ERROR_WANT_WRITE) {
                    sealed.release();
                    throw failure();
                }
            }
            return sealed.writerIndex(room - SSL.bioLengthByteBuffer(bio));
        } finally {
            SSL.bioClearByteBuffer(bio);
        }
    }

    /** Decrypts all that came; BoringSSL keeps the start of a record. Returns false if the peer has said goodbye. */
    private boolean open(ChannelHandlerContext context, ByteBuf sealed, List<Object> out) throws SSLException {
        long ssl = engine.sslPointer();
        SSL.bioSetByteBuffer(bio, sealed.memoryAddress() + sealed.readerIndex(), sealed.readableBytes(), false);
        try {
            while (true) {
                int room = Math.min(SSL.bioLengthByteBuffer(bio) + SSL.sslPending(ssl), MAX_RECORD);
                if (room == 0) {
                    return true;
                }
                ByteBuf plain = context.alloc().directBuffer(room);
                int result = SSL.readFromSSL(ssl, plain.memoryAddress(), room);
                if (result <= 0) {
                    plain.release();
                    int error = SSL.getError(ssl, result);
                    if (error != SSL.SSL_ERROR_WANT_READ && error != SSL.SSL_ERROR_ZERO_RETURN) {
                        throw failure();
                    }
                    return error == SSL.SSL_ERROR_WANT_READ;
                }
                delivered = true;
                out.add(plain.writerIndex(result));
            }
        } finally {
            SSL.bioClearByteBuffer(bio);
        }
    }

    /** The same bytes where native code can reach them. The caller releases the result. */
    private static ByteBuf withAddress(ChannelHandlerContext context, ByteBuf bytes) {
        if (bytes.hasMemoryAddress()) {
            return bytes.retain();
        }
        int length = bytes.readableBytes();
        return context.alloc().directBuffer(length).writeBytes(bytes, bytes.readerIndex(), length);
    }

    /** BoringSSL keeps errors by thread, so one that is left would be blamed on another connection. */
    private static SSLException failure() {
        var failure = new SSLException(SSL.getErrorString(SSL.getLastErrorNumber()));
        SSL.clearError();
        return failure;
    }
}
