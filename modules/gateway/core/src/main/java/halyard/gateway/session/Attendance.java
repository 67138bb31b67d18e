package halyard.gateway.session;

import halyard.gateway.directory.SessionAccess;
import halyard.orders.Generation;
import halyard.shardprotocol.PresenceEntry;

/** What the primaries are told of a connection. It holds no client, which would keep a closed connection's buffers. */
final class Attendance {
    final long connection;
    final int session;
    final SessionAccess access;
    PresenceEntry.Kind kind = PresenceEntry.Kind.OPEN;
    long generation = Generation.NONE;
    int graceMs;
    /** Whether that period is to be put in force. If not, it only keeps one from running out. */
    boolean asksForGuard;

    Attendance(long connection, int session, SessionAccess access) {
        this.connection = connection;
        this.session = session;
        this.access = access;
    }
}
