package halyard.runtime;

import java.util.function.Function;
import org.agrona.MutableDirectBuffer;

/**
 * An ordered, reliable stream of frames. On the wire a frame is its length (four bytes, little-endian) and then that
 * many bytes. Sending never blocks, so each sender must bound {@link #backlog} itself. Frames sent on a link that is
 * not open are dropped.
 */
public interface Link {
    boolean isOpen();

    /** Whether the other end has proved that it has the role. Where nothing asks for credentials, it has them all. */
    default boolean isFrom(Role role) {
        return true;
    }

    /** On an accepted link, the venue file's name for the credentials that the other end showed. Empty if there is none. */
    default String memberName() {
        return "";
    }

    /**
     * On an accepted link, the frame being delivered came no earlier than this, on the loop's clock. Where no input
     * can wait unseen, it is the end of time.
     */
    default long inputSinceNs() {
        return Long.MAX_VALUE;
    }

    /**
     * When bytes last came by its connection, on the loop's clock, whether or not they ended a frame. On a slow network
     * that is all that shows the other end to be there. Links that share a connection share this.
     */
    default long lastByteNs() {
        return 0;
    }

    /** Room for the next frame, from offset 0. Valid until {@link #commit} or any other call on this link. */
    MutableDirectBuffer claim(int maxLength);

    /** Queues the claimed frame. It leaves at the end of the turn, or at {@link #flush}. */
    void commit(int length);

    /** Hands queued frames to the network now. */
    void flush();

    /** Bytes queued that the operating system has not yet taken. */
    int backlog();

    /** Tries to flush, then closes. No more frames are delivered, and {@code onClosed} comes in a later callback. */
    void close();

    /**
     * Takes a client's link from its handler, which hears no more of it and must not use it again. Call it while a frame is
     * being delivered. The next handler hears that frame again, and all that follows it. If the client leaves right behind
     * that frame, there may be no next handler.
     */
    default Detached<Function<Link, LinkHandler>> detach() {
        throw new UnsupportedOperationException("it is no client's link");
    }

    /** One owner's accepted links share the loop's reading, as if they were one. */
    default void setOwner(int owner) {}

    /** Sets about how much of an open link a turn reads; 0 means the least. It should be little where each byte makes much work. */
    default void setReadPerTurn(int bytes) {}
}
