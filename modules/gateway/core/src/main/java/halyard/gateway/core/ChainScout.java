package halyard.gateway.core;

import halyard.events.EventReader;
import halyard.gateway.core.ChainResolver.Attempted;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.HashSet;
import java.util.Set;

/**
 * Looks up a run of unacked amendments ahead of one {@link OrderSearch}, all at once. An overload leaves long runs, and a
 * round trip for each would keep a cancel from its order for seconds.
 */
final class ChainScout {
    private static final int IDS_AT_ONCE = 128;

    private final ChainResolver resolver;
    private final Session session;
    private final Set<String> asked = new HashSet<>();
    private final Set<String> missed = new HashSet<>();

    ChainScout(ChainResolver resolver, Session session) {
        this.resolver = resolver;
        this.session = session;
    }

    /** Whether the primary has missed this ID. Of any other answer, the search must learn by itself. */
    boolean hasMissed(ClientId id) {
        return missed.contains(id.toString());
    }

    /** Asks about the IDs that come before the one that the action names, unless it has. */
    void lookBehind(Action action, long asOf) {
        Attempted attempt = resolver.attemptNamedBy(session, action, asOf);
        for (int i = 0; i < IDS_AT_ONCE && attempt != null && attempt.named != null; i++) {
            String id = attempt.named.toString();
            Action probe = Lookup.probe(action, attempt.named);
            attempt = resolver.attemptNamedBy(session, probe, asOf);
            if (attempt == null || attempt.named == null || !asked.add(id)) {
                return;
            }
            ask(probe, id);
        }
    }

    private void ask(Action probe, String id) {
        session.lookUp(probe, new Lookup() {
            @Override
            public void onFound(EventReader event) {}

            @Override
            public void onMissing() {
                missed.add(id);
            }

            @Override
            public void onFailed(RejectCause cause) {
                asked.remove(id);
            }
        });
    }
}
