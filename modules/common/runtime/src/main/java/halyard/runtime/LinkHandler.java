package halyard.runtime;

import org.agrona.DirectBuffer;

/** Hears what happens on a {@link Link}, on its loop's thread and never from inside a call to that link. */
public interface LinkHandler {
    /** An outgoing link has connected. */
    default void onOpen(Link link) {}

    /** The buffer is valid only during the call, and ends where the frame ends. */
    void onFrame(Link link, DirectBuffer frame, int length);

    /** A frame was longer than the limit. The handler may send a last word; the link is then closed. */
    default void onOversizedFrame(Link link, long length) {}

    /** Called once, however the link ended. */
    void onClosed(Link link);
}
