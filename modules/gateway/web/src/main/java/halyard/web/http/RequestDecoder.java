package halyard.web.http;

import halyard.adapter.HeaderLimit;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/** Netty's decoder, with a limit on the number of headers. It knows what an unfinished request takes. */
final class RequestDecoder extends HttpRequestDecoder {
    private final HeaderLimit headers;

    RequestDecoder(HeaderLimit headers) {
        super(headers.applyTo(new HttpDecoderConfig()));
        this.headers = headers;
    }

    int keptBytes() {
        return internalBuffer().capacity() + headers.keptBytes();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts) throws Exception {
        super.decode(context, input, parts);
        if (!parts.isEmpty() && parts.get(parts.size() - 1) instanceof LastHttpContent) {
            headers.onRequestEnded();
        }
    }
}
