package halyard.check;

import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.Objects;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Stands between a client and its real link, and shows the recorder each frame that passes. */
final class RecordedLink implements Link, LinkHandler {
    private final Recorder recorder;
    private final LinkHandler handler;
    private final int connection;
    private final Link link;
    private @Nullable DirectBuffer claimed;
    private boolean closed;

    RecordedLink(Recorder recorder, int client, LinkHandler handler, Function<LinkHandler, Link> connector) {
        this.recorder = recorder;
        this.handler = handler;
        connection = recorder.onConnecting(client);
        link = connector.apply(this);
    }

    @Override
    public boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        MutableDirectBuffer frame = link.claim(maxLength);
        claimed = frame;
        return frame;
    }

    @Override
    public void commit(int length) {
        if (!closed) {
            recorder.onFrame(connection, Objects.requireNonNull(claimed), length);
        }
        link.commit(length);
    }

    @Override
    public void flush() {
        link.flush();
    }

    @Override
    public int backlog() {
        return link.backlog();
    }

    @Override
    public void close() {
        noteClosed();
        link.close();
    }

    @Override
    public void onOpen(Link real) {
        handler.onOpen(this);
    }

    @Override
    public void onFrame(Link real, DirectBuffer frame, int length) {
        recorder.onFrame(connection, frame, length);
        handler.onFrame(this, frame, length);
    }

    @Override
    public void onOversizedFrame(Link real, long length) {
        handler.onOversizedFrame(this, length);
    }

    @Override
    public void onClosed(Link real) {
        noteClosed();
        handler.onClosed(this);
    }

    private void noteClosed() {
        if (!closed) {
            closed = true;
            recorder.onClosed(connection);
        }
    }
}
