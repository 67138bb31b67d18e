package halyard.adapter;

import halyard.runtime.Loop;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of a response's Date header, which is formatted at most once a second. */
public final class HttpDate {
    private final Loop loop;
    private long second = -1;
    private AsciiString text = AsciiString.EMPTY_STRING;

    public HttpDate(Loop loop) {
        this.loop = loop;
    }

    public AsciiString now() {
        long nowSecond = loop.wallMicros() / 1_000_000;
        if (nowSecond != second) {
            second = nowSecond;
            text = new AsciiString(DateFormatter.format(Date.from(Instant.ofEpochSecond(second))));
        }
        return text;
    }
}
