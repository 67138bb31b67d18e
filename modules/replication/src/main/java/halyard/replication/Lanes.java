package halyard.replication;

import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.TicketEncoder;
import halyard.runtime.Link;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of the further connections that a link to or from West has. TCP moves one window in each round trip,
 * so a backlog is dealt over all of them, and statuses don't queue behind it. The link itself carries a ticket for each
 * such frame, by which {@link LaneOrder} restores the order. Lanes are numbered from 1, and end with their link.
 */
final class Lanes {
    static final int COUNT = 8;

    private static final int TICKET_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + TicketEncoder.BLOCK_LENGTH;

    private final @Nullable Link[] links = new Link[COUNT + 1];
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final TicketEncoder ticket = new TicketEncoder();
    private int current;

    /** Returns false if there is no such lane, or it is taken. */
    boolean add(int lane, Link link) {
        if (lane < 1 || lane > COUNT || links[lane] != null) {
            return false;
        }
        links[lane] = link;
        return true;
    }

    boolean isBackedUp() {
        for (Link link : links) {
            if (link != null && link.backlog() > 0) {
                return true;
            }
        }
        return false;
    }

    /** The next lane whose socket has taken all so far, or null. */
    @Nullable
    Link nextFree() {
        for (int tried = 0; tried < COUNT; tried++) {
            current = current % COUNT + 1;
            Link link = links[current];
            if (link != null && link.isOpen() && link.backlog() == 0) {
                return link;
            }
        }
        return null;
    }

    /** Says that a frame went by the lane that {@link #nextFree} gave. */
    void sendTicket(Link on) {
        ticket.wrapAndApplyHeader(on.claim(TICKET_LENGTH), 0, header).lane((short) current);
        on.commit(TICKET_LENGTH);
    }

    /** Firewalls forget idle connections, and a lane may be idle for months. */
    void keepInUse() {
        for (Link link : links) {
            if (link != null && link.backlog() == 0) {
                sendTicket(link);
            }
        }
    }

    void close() {
        for (Link link : links) {
            if (link != null) {
                link.close();
            }
        }
    }
}
