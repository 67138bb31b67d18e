package halyard.web.http;

import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.net.Closing;
import halyard.web.net.Peer;
import halyard.web.viewers.Viewer;
import halyard.web.viewers.Viewers;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An HTTP connection whose last answer never ends: the streams for people, as server-sent events. */
final class EventStream implements Peer.Protocol, Viewer.Output {
    private static final byte[] DATA = "data: ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] END = {'\n', '\n'};

    private final Peer peer;
    private @Nullable Viewer viewer;

    private EventStream(Peer peer) {
        this.peer = peer;
    }

    /** Throws {@link BadRequest} before it has changed anything. */
    static void start(Exchange exchange, Fields request, Viewers viewers, BooleanSupplier isAllowed) {
        var stream = new EventStream(exchange.peer());
        stream.viewer = viewers.add(request, stream, isAllowed);
        stream.peer.speak(stream);
        if (!exchange.beginEndlessAnswer(HttpHeaderValues.TEXT_EVENT_STREAM)) {
            stream.onClosed();
        }
    }

    @Override
    public void send(byte[] json) {
        peer.append(DATA, DATA.length, json);
        peer.append(END, 0, END);
    }

    @Override
    public int backlog() {
        return peer.backlog();
    }

    @Override
    public void close(Closing cause, String reason) {
        send(JsonOut.of("close").name("cause", cause).text("reason", reason).finish());
        Exchange.endEndlessAnswer(peer);
    }

    @Override
    public void onMessage(Object message) {
        close(Closing.MALFORMED, "send nothing after the request for a stream");
    }

    @Override
    public void onSweep() {}

    @Override
    public void onMalformed(DecoderException problem) {
        onMessage(problem);
    }

    @Override
    public void onClosed() {
        if (viewer != null) {
            viewer.close();
        }
    }

    @Override
    public int keptBytes() {
        return 0;
    }
}
