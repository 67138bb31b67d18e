package halyard.replication;

import halyard.runtime.Link;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of the further connections that a link has. TCP moves one window in each round trip,
 * so a backlog is dealt over all of them in numbered {@link Parcels}, and statuses don't queue behind it. {@link
 * LaneOrder} restores the order. Lanes are numbered from 1, and end with their link.
 */
final class Lanes {
    static final int COUNT = 8;

    /** One fills a short link, and the other stands in when that stalls. */
    static final int COUNT_WHEN_NEAR = 2;

    /** In patiences. It leaves time for another lane to deliver before the link is given up. */
    private static final int LONGEST_WAIT = 8;

    private static final byte[] EMPTY = {};

    private static final class Sent {
        final long sequence;
        final byte[] head;
        final byte[] rest;
        int lane;
        long sentNs;

        Sent(long sequence, byte[] head, byte[] rest) {
            this.sequence = sequence;
            this.head = head;
            this.rest = rest;
        }
    }

    private final @Nullable Link[] links = new Link[COUNT + 1];
    /** Those that have not yet reached the peer, oldest first. The peer's room for batches bounds them. */
    private final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();

    private final BitSet stalled = new BitSet();
    private long movedNs;
    private long deliveredNs;
    private int count;
    private int current;
    private long sent;
    private boolean inUse;

    /** Returns false if there is no such lane, or it is taken. */
    boolean add(int lane, Link link) {
        if (lane < 1 || lane > COUNT || links[lane] != null) {
            return false;
        }
        links[lane] = link;
        count++;
        return true;
    }

    long parcelsSent() {
        return sent;
    }

    boolean isAnyOpen() {
        for (Link link : links) {
            if (link != null && link.isOpen()) {
                return true;
            }
        }
        return false;
    }

    /** How long nothing has reached the peer, though a parcel was on its way. */
    long stalledNs(long nowNs) {
        return unconfirmed.isEmpty() ? 0 : nowNs - Math.max(movedNs, unconfirmed.element().sentNs);
    }

    /** The peer has had more bytes by the lanes, though perhaps no whole parcel. */
    void onDelivery(long atNs) {
        deliveredNs = atNs;
        movedNs = Math.max(movedNs, atNs);
    }

    boolean isUnderWay() {
        return !unconfirmed.isEmpty();
    }

    boolean isBackedUp() {
        for (Link link : links) {
            if (link != null && link.backlog() > 0) {
                return true;
            }
        }
        return false;
    }

    /** Moves on to a lane whose socket has taken all so far, for the next {@link #send}. Returns whether there is one. */
    boolean findFree() {
        return findLane(0);
    }

    /** Says which way the next batches go. A change is marked on the link, behind all that it has carried. */
    void use(boolean lanes, Link link, Parcels parcels) {
        if (lanes != inUse) {
            inUse = lanes;
            parcels.send(link, ++sent, EMPTY, EMPTY);
        }
    }

    void send(Parcels parcels, byte[] head, byte[] rest, long nowNs) {
        unconfirmed.add(new Sent(++sent, head, rest));
        dispatch(unconfirmed.getLast(), parcels, nowNs);
    }

    /**
     * A connection that has lost packets can stand still for a second while the others are idle. So when the peer has
     * had nothing for {@code patienceNs}, all in the lane that it waits for go again by the others. A parcel that was slow
     * to come this far is as slow to send again, so it gets longer.
     */
    void watch(long arrived, Parcels parcels, long patienceNs, long nowNs) {
        while (!unconfirmed.isEmpty() && unconfirmed.element().sequence <= arrived) {
            unconfirmed.remove();
            movedNs = nowNs;
        }
        Sent due = unconfirmed.peek();
        if (due == null) {
            stalled.clear();
        } else if (due.sequence == arrived + 1
                && nowNs - movedNs
                        > Math.max(patienceNs, Math.min((deliveredNs - due.sentNs) / 2, LONGEST_WAIT * patienceNs))
                && nowNs - due.sentNs > 2 * patienceNs
                && stalled.cardinality() < count / 2) {
            int lane = due.lane;
            stalled.set(lane);
            for (Sent each : unconfirmed) {
                if (each.lane == lane && findLane(Integer.MAX_VALUE)) {
                    dispatch(each, parcels, nowNs);
                }
            }
        }
    }

    /** Firewalls forget idle connections, and a lane may be idle for months. */
    void keepInUse(Parcels parcels) {
        for (Link link : links) {
            if (link != null && link.backlog() == 0) {
                parcels.send(link, 0, EMPTY, EMPTY);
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

    private boolean findLane(int maxBacklog) {
        for (int tried = 0; tried < COUNT; tried++) {
            current = current % COUNT + 1;
            Link link = links[current];
            if (link != null && link.isOpen() && link.backlog() <= maxBacklog && !stalled.get(current)) {
                return true;
            }
        }
        return false;
    }

    private void dispatch(Sent parcel, Parcels parcels, long nowNs) {
        parcel.lane = current;
        parcel.sentNs = nowNs;
        parcels.send(Objects.requireNonNull(links[current]), parcel.sequence, parcel.head, parcel.rest);
    }
}
