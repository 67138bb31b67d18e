package halyard.gateway.core;

import halyard.orders.SessionKey;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Gives each session to its connection that was opened last. A logon can be read long after it was sent, when its program
 * has ended or dialled again, and a client that it superseded would stop for a rival that isn't there.
 */
public final class LogonOrder {
    public static final String OUTRUN = "a newer connection has this session; to take it, connect again";

    private final Int2ObjectHashMap<Ticket> holders = new Int2ObjectHashMap<>();
    private long lastSerial;

    /** For a connection that has just opened. */
    public Ticket issue() {
        return new Ticket();
    }

    /** One connection's place in the order. */
    public final class Ticket {
        private final long serial = ++lastSerial;
        private int key;

        private Ticket() {}

        /** Returns false if a connection that was opened later has the session. */
        public boolean take(Login login, int number) {
            if (number == 0) {
                return true;
            }
            key = SessionKey.of(login.firm().id(), number);
            Ticket holder = holders.get(key);
            if (holder != null && holder.serial > serial) {
                return false;
            }
            holders.put(key, this);
            return true;
        }

        public void release() {
            holders.remove(key, this);
        }

        /** For one that was superseded: whether some connection still has its session. */
        public boolean hasRival() {
            return holders.containsKey(key);
        }
    }
}
