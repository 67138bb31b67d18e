package halyard.gateway.core.orders;

import halyard.events.EventReader;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a run of unacked amendments ahead of one {@link OrderSearch}, all at once. An overload leaves long runs, and a
 * round trip for each would keep a cancel from its order for seconds.
 */
final class ChainScout {
    private static final int IDS_AT_ONCE = 128;

    interface NoteFinder {
        @Nullable
        Attempted noteFor(Action naming, @Nullable Attempted bound);
    }

    private final NoteFinder notes;
    private final Session session;
    private final Set<String> asked = new HashSet<>();
    private final Set<String> missed = new HashSet<>();

    ChainScout(Session session, NoteFinder notes) {
        this.notes = notes;
        this.session = session;
    }

    /** Whether the primary has missed this ID. Of any other answer, the search must learn by itself. */
    boolean hasMissed(ClientId id) {
        return missed.contains(id.toString());
    }

    /** Asks about the IDs that come before the one that the action names, unless it has. */
    void lookBehind(Action action, @Nullable Attempted note) {
        Attempted attempt = note;
        for (int i = 0; i < IDS_AT_ONCE && attempt != null; i++) {
            ClientId earlier = attempt.named();
            if (earlier == null) {
                return;
            }
            String id = earlier.toString();
            Action probe = Lookup.probe(action, earlier);
            attempt = notes.noteFor(probe, attempt.via());
            if (attempt == null || attempt.named() == null || !asked.add(id)) {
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
