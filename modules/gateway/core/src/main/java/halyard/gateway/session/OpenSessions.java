package halyard.gateway.session;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.reports.Cursor;
import halyard.orders.SessionKey;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A core's sessions, and what ends many of them at once: a change of keys, or an internal error. */
final class OpenSessions {
    private static final String INTERNAL_ERROR = "the gateway had an internal error; log on again with the cursors";

    final NamedSessions named = new NamedSessions();

    private final Context context;
    private final Logins logins;
    private final Set<Session> all = new LinkedHashSet<>();
    private final ArrayDeque<Session> failed = new ArrayDeque<>();
    private @Nullable RuntimeException damage;
    /** The {@link Logins#version} that all have been held against. */
    private int reviewedLogins;

    OpenSessions(Context context, Logins logins) {
        this.context = context;
        this.logins = logins;
    }

    int count() {
        return all.size();
    }

    Session open(CoreParts parts, Login login, int number, List<Cursor> cursors, Client client) {
        var guarded = new GuardedClient(client);
        var session =
                new Session(parts, login, SessionKey.of(login.firm().id(), number), cursors, guarded, this::onClosed);
        guarded.tellFailuresTo(failure -> onClientFailed(session, failure));
        if (number != 0) {
            named.add(session);
        }
        context.limits().onSessionOpened(session.firmId());
        all.add(session);
        return session;
    }

    /** A step may end any session. */
    void forEach(Consumer<Session> step) {
        for (Session session : List.copyOf(all)) {
            if (session.isOpen()) {
                step.accept(session);
            }
        }
    }

    /** If it returns true, the caller must {@link #review} them. */
    boolean takeChangeOfLogins() {
        int before = reviewedLogins;
        reviewedLogins = logins.version();
        return reviewedLogins != before;
    }

    void review() {
        forEach(session -> {
            Login now = logins.renew(session.login);
            if (now == null) {
                session.end(EndCause.REVOKED, "the session's key was revoked");
            } else if (!now.equals(session.login)) {
                session.end(EndCause.UNAVAILABLE, "the role or accounts have changed; log on again with cursors");
            }
        });
    }

    /** Ends those whose adapters have thrown. It throws a failure again if that may have damaged the core. */
    void endFailed() {
        if (damage != null) {
            throw damage;
        }
        while (!failed.isEmpty()) {
            failed.remove().end(EndCause.UNAVAILABLE, INTERNAL_ERROR);
        }
    }

    /** For a core that starts anew. Once it has, it must {@link #tellForsaken} them. */
    List<Session> forsakeAll() {
        List<Session> ended = List.copyOf(all);
        ended.forEach(Session::forsake);
        all.clear();
        named.clear();
        return ended;
    }

    void tellForsaken(List<Session> ended) {
        ended.forEach(session -> session.client.onEnded(EndCause.UNAVAILABLE, INTERNAL_ERROR));
        failed.clear();
        damage = null;
    }

    private void onClosed(Session session) {
        named.remove(session);
        all.remove(session);
        context.limits().onSessionClosed(session.firmId());
    }

    /** The core is in the middle of its work, so the session ends later in the turn. */
    private void onClientFailed(Session session, RuntimeException failure) {
        session.set(Caller.FAILED, true);
        if (CoreFailures.passedThroughCore(failure)) {
            damage = failure;
        } else {
            context.loop().survive("closes a connection", failure);
        }
        failed.add(session);
    }
}
