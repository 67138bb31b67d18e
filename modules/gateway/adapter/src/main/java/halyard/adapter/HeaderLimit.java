package halyard.adapter;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Limits the number of headers in the requests of one connection. Netty limits only their bytes, and a header of two
 * bytes takes over a hundred.
 */
public final class HeaderLimit implements HttpHeadersFactory {
    public static final int MAX_HEADERS = 100;

    private static final int BYTES_A_HEADER = 160;

    private int keptBytes;

    /** Makes a decoder fail a request that has too many headers, or too many trailers. */
    public HttpDecoderConfig applyTo(HttpDecoderConfig config) {
        return config.setHeadersFactory(this).setTrailersFactory(this);
    }

    /** About what the headers take that have come since {@link #onRequestEnded}. */
    public int keptBytes() {
        return keptBytes;
    }

    public void onRequestEnded() {
        keptBytes = 0;
    }

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders() {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_HEADERS) {
                    throw new TooLongHttpHeaderException("it has over " + MAX_HEADERS + " headers");
                }
                keptBytes += BYTES_A_HEADER + name.length() + value.toString().length();
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}
