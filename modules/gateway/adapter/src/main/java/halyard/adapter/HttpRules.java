package halyard.adapter;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What RFC 9110 and RFC 9112 ask of any server about a request's head, beyond what Netty's decoder checks. */
public final class HttpRules {
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?#@]+/?");
    private static final String HOST_PUNCTUATION = "-._~%!$&'()*+,;=:[]";

    /** The connection must end after it, since the request's body is not read. */
    public record Refusal(HttpResponseStatus status, String reason) {}

    private HttpRules() {}

    /** A missing Host is let pass, since no answer depends on it. */
    public static @Nullable Refusal check(HttpRequest request) {
        HttpHeaders headers = request.headers();
        if (request.decoderResult().cause() instanceof TooLongHttpLineException) {
            return new Refusal(HttpResponseStatus.REQUEST_URI_TOO_LONG, "the request's line is too long");
        } else if (request.decoderResult().isFailure()) {
            return new Refusal(
                    HttpResponseStatus.BAD_REQUEST,
                    "the request's line or headers are malformed, or there are over 8 KB or 100 headers");
        } else if (request.protocolVersion().majorVersion() != 1) {
            return new Refusal(HttpResponseStatus.HTTP_VERSION_NOT_SUPPORTED, "use HTTP/1.1");
        } else if (isRepeated(headers, HttpHeaderNames.HOST) || !isHost(headers.get(HttpHeaderNames.HOST, ""))) {
            return new Refusal(HttpResponseStatus.BAD_REQUEST, "Host must name one host");
        } else if (isRepeated(headers, HttpHeaderNames.AUTHORIZATION)) {
            return new Refusal(HttpResponseStatus.BAD_REQUEST, "Authorization comes twice");
        } else if (hasOtherThan(headers, HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED)) {
            return new Refusal(HttpResponseStatus.NOT_IMPLEMENTED, "Transfer-Encoding can only be chunked");
        } else if (hasOtherThan(headers, HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE)) {
            return new Refusal(HttpResponseStatus.EXPECTATION_FAILED, "Expect can only be 100-continue");
        } else if (hasOtherThan(headers, HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.IDENTITY)) {
            return new Refusal(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "send the body with no Content-Encoding");
        } else if (hasOtherThan(headers, HttpHeaderNames.IF_MATCH, "*")) {
            return new Refusal(HttpResponseStatus.PRECONDITION_FAILED, "nothing here has an ETag to match");
        }
        return null;
    }

    /** Its path and query. A client that takes the server for a proxy sends the whole URL. */
    public static String targetOf(HttpRequest request) {
        String target = request.uri();
        return target.startsWith("/") ? target : SCHEME_AND_HOST.matcher(target).replaceFirst("/");
    }

    /** Whether a browser asks what a page may send. Load balancers use OPTIONS too, and take a 200 for health. */
    public static boolean isPreflight(HttpRequest request) {
        return request.method().equals(HttpMethod.OPTIONS)
                && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    }

    private static boolean isHost(String host) {
        for (int i = 0; i < host.length(); i++) {
            if (!Character.isLetterOrDigit(host.charAt(i)) && HOST_PUNCTUATION.indexOf(host.charAt(i)) < 0) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasOtherThan(HttpHeaders headers, CharSequence name, CharSequence only) {
        String value = headers.get(name);
        return value != null
                && (isRepeated(headers, name)
                        || !(value.isEmpty() || AsciiString.contentEqualsIgnoreCase(value, only)));
    }

    private static boolean isRepeated(HttpHeaders headers, CharSequence name) {
        Iterator<? extends CharSequence> values = headers.valueCharSequenceIterator(name);
        if (values.hasNext()) {
            values.next();
        }
        return values.hasNext();
    }
}
