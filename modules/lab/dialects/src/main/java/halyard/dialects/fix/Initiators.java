package halyard.dialects.fix;

import halyard.fix.wire.Draft;
import halyard.fix.wire.MessageReader;
import halyard.load.dialect.Dialect;
import java.util.HashMap;
import java.util.Map;

/** What one thread's FIX sessions share. */
final class Initiators {
    /** A Logon is journaled, which from West takes three round trips. */
    private static final long LOGON_PATIENCE_NS = 500_000_000;

    private static final ThreadLocal<Initiators> OF_THREAD = ThreadLocal.withInitial(Initiators::new);

    private record SessionId(String key, int number) {}

    private record Dial(FixConversation conversation, long sinceNs) {}

    final MessageReader reader = new MessageReader();
    final Draft draft = new Draft();

    private final Map<SessionId, Dial> dials = new HashMap<>();

    static Initiators ofThisThread() {
        return OF_THREAD.get();
    }

    /**
     * Like a stock initiator, a session tries one gateway at a time. The client library would race them, and for a client in
     * West the gateway beside the primaries would win.
     */
    boolean mayDial(Dialect.Logon logon, FixConversation conversation) {
        long nowNs = logon.loop().nanoTime();
        Dial earlier = dials.get(idOf(logon));
        boolean isFree =
                earlier == null || !earlier.conversation.isLoggingOn() || nowNs - earlier.sinceNs > LOGON_PATIENCE_NS;
        if (isFree) {
            dials.put(idOf(logon), new Dial(conversation, nowNs));
        }
        return isFree;
    }

    private static SessionId idOf(Dialect.Logon logon) {
        return new SessionId(logon.key(), logon.session());
    }
}
