package halyard.simulator.text;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import org.jspecify.annotations.Nullable;

/** Netty's encoders and decoders, without a socket. What they make is on the heap, and needs no release. */
final class Codec {
    private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

    private final EmbeddedChannel channel;

    Codec(ChannelHandler... handlers) {
        channel = new EmbeddedChannel(handlers);
        channel.config().setAllocator(HEAP);
    }

    byte[] encode(Object message) {
        channel.writeOutbound(message);
        ByteBuf whole = Unpooled.buffer();
        for (ByteBuf piece; (piece = channel.readOutbound()) != null; ) {
            whole.writeBytes(piece);
        }
        return ByteBufUtil.getBytes(whole);
    }

    void feed(byte[] bytes) {
        channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }

    @Nullable
    Object nextDecoded() {
        return channel.readInbound();
    }
}
