package halyard.gateway.binary;

import halyard.runtime.Link;

/** Where connections go that only want the feed, so that no ack waits for it. */
public interface FeedDesk {
    /** Leaves them where they are. */
    FeedDesk NONE = (link, subscriber) -> false;

    /**
     * Is called while the link's {@code Subscribe} is being read. If it returns true, the link has gone to a server that
     * {@linkplain BinaryServer#adopt adopts} it, and reads that frame again.
     */
    boolean takes(Link link, Subscriber subscriber);
}
