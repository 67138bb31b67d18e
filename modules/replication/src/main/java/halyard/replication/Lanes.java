package halyard.replication;

import halyard.runtime.Link;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of the further connections that a link to or from West has. TCP moves one window in each round trip,
 * so a backlog is dealt over all of them in numbered {@link Parcels}, and statuses don't queue behind it. {@link
 * LaneOrder} restores the order. Lanes are numbered from 1, and end with their link.
 */
final class Lanes {
    static final int COUNT = 8;

    private final @Nullable Link[] links = new Link[COUNT + 1];
    private int current;
    private long sent;
    private boolean inUse;

    /** Returns false if there is no such lane, or it is taken. */
    boolean add(int lane, Link link) {
        if (lane < 1 || lane > COUNT || links[lane] != null) {
            return false;
        }
        links[lane] = link;
        return true;
    }

    long parcelsSent() {
        return sent;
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

    /** Says which way the next batches go. A change is marked on the link, behind all that it has carried. */
    void use(boolean lanes, Link link, Parcels parcels) {
        if (lanes != inUse) {
            inUse = lanes;
            parcels.send(link, ++sent, 0);
        }
    }

    void send(Link lane, Parcels parcels, int contentsLength) {
        parcels.send(lane, ++sent, contentsLength);
    }

    /** Firewalls forget idle connections, and a lane may be idle for months. */
    void keepInUse(Parcels parcels) {
        for (Link link : links) {
            if (link != null && link.backlog() == 0) {
                parcels.send(link, 0, 0);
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
