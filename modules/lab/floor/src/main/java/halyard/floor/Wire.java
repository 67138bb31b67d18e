package halyard.floor;

import halyard.runtime.Link;
import org.agrona.DirectBuffer;

/** The frames of the bare path. Their lengths tell them apart. */
final class Wire {
    /** An order on its way in, and its ack on the way out. */
    static final int RECORD_LENGTH = 64;

    /** One replica tells the other how many records it has synced. */
    static final int SYNCED_LENGTH = Long.BYTES;

    /** A gateway asks a replica for its site's acks. */
    static final int SUBSCRIBE_LENGTH = 0;

    static final int SCHEDULED_NS_OFFSET = 0;
    static final int JOURNAL_OFFSET = 8;
    static final int SITE_OFFSET = 12;
    static final int NUMBER_OFFSET = 16;

    private static final int MAX_BACKLOG = 32 * 1024 * 1024;

    private Wire() {}

    static void send(Link link, DirectBuffer from, int offset) {
        link.claim(RECORD_LENGTH).putBytes(0, from, offset, RECORD_LENGTH);
        link.commit(RECORD_LENGTH);
    }

    /** A dropped record shows in the report as one that was never acked. */
    static void sendUnlessFull(Link link, DirectBuffer from, int offset) {
        if (link.backlog() < MAX_BACKLOG) {
            send(link, from, offset);
        }
    }
}
