package halyard.gateway.uplink;

import halyard.orders.MalformedDataException;
import halyard.runtime.FairShare;
import org.agrona.collections.LongArrayQueue;

/** How many more attempts of one kind a link may carry. */
final class Credit {
    /** The places, among all that were sent, of paced sessions' attempts that are not yet released. */
    private final LongArrayQueue paced = new LongArrayQueue();

    private long sent;
    private long released;
    private int allowed;

    int left() {
        return (int) Math.max(0, allowed - (sent - released));
    }

    /** What the replica has yet to release. */
    int used() {
        return (int) Math.max(0, sent - released);
    }

    void spend() {
        sent++;
    }

    /** Paced sessions together get one firm's share. */
    boolean hasRoomForPaced() {
        return FairShare.hasRoom(paced.size(), left());
    }

    void onPacedSent() {
        paced.addLong(sent);
    }

    void allow(int underWay) {
        allowed = underWay;
    }

    /** The replica has released so many in all. */
    void onReleased(long total) {
        if (total < released || total - released > Integer.MAX_VALUE) {
            throw new MalformedDataException("it released attempts that it was not sent");
        }
        released = total;
        while (!paced.isEmpty() && paced.peekLong() <= released) {
            paced.pollLong();
        }
    }

    /** For the next connection. */
    void reset() {
        sent = 0;
        released = 0;
        allowed = 0;
        paced.clear();
    }
}
