package halyard.gateway.session;

import halyard.gateway.base.Caller;
import halyard.gateway.directory.SessionAccess;
import halyard.orders.EraPosition;
import halyard.orders.Generation;
import halyard.shardprotocol.PresenceEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the primaries are told of a connection. It lets go of one that has closed, which would keep its buffers. */
final class Attendance {
    final long connection;
    final int session;
    final SessionAccess access;
    PresenceEntry.Kind kind = PresenceEntry.Kind.OPEN;
    long generation = Generation.NONE;
    int graceMs;
    /** Whether that period is to be put in force. If not, it only keeps one from running out. */
    boolean asksForGuard;

    /** How often its client has asked. */
    int requests;
    /** By shard, what the gateway knew when it last did. */
    List<EraPosition> asked = List.of();
    /** It is a sharer or has its generation. Until then its client may have a successor, so its messages renew nothing. */
    boolean hasPlace;
    /** Orders this core's connections by when they were last present. */
    long leftOrder = Long.MAX_VALUE;

    private @Nullable Caller caller;
    private long spokeNs;

    Attendance(long connection, Caller caller, SessionAccess access) {
        this.connection = connection;
        this.caller = caller;
        this.access = access;
        session = caller.key;
    }

    /** Its last message reached the host no earlier, on the loop's clock. */
    long spokeNs() {
        return caller == null ? spokeNs : caller.inputSinceNs;
    }

    void forgetCaller() {
        spokeNs = spokeNs();
        caller = null;
    }
}
