package halyard.web.orders;

import halyard.events.EventReader;
import halyard.gateway.core.Client;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Login;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import halyard.web.json.Requests;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Passes a session's actions to the core in the order that they came, each once it names its order by the ID of the
 * order's new. The client may have given the ID of any later action on the order, which takes a lookup.
 */
public final class ChainFollower {
    /** It is checked every 100 ms, and with the core's own 1.5 s for an answer it must stay under the promised 2. */
    private static final long WAIT_LIMIT_NS = 350_000_000;
    /** By then an attempt has been sequenced, or never will be. */
    private static final long IN_FLIGHT_NS = 2_000_000_000;

    private static final int MAX_WAITING = 16_384;
    private static final int RETRY_MS = 20;

    /** What all the sessions of a port share. The executor runs its tasks on their thread, outside any core. */
    public record Shared(RecentActions recent, Executor later) {}

    private interface Step {
        /** Returns false if it must wait. */
        boolean run();
    }

    private final Shared shared;
    private final GatewayCore core;
    private final Login login;
    private final Session session;
    private final Client client;
    private final ArrayDeque<Step> waiting = new ArrayDeque<>();

    public ChainFollower(Shared shared, GatewayCore core, Login login, Session session, Client client) {
        this.shared = shared;
        this.core = core;
        this.login = login;
        this.session = session;
        this.client = client;
    }

    public void submit(long request, Requests.Attempt attempt, long expiresNs) {
        // Orders leave half of the room to cancels.
        if (waiting.size() >= MAX_WAITING / (attempt.action().kind.isUrgent() ? 1 : 2)) {
            client.onReject(request, RejectCause.OVERLOAD, RETRY_MS, null);
            return;
        }
        var submission = new Submission(request, attempt, expiresNs);
        submission.resolve();
        add(submission);
    }

    /** For what must not overtake the actions so far. */
    public void afterActions(Runnable task) {
        add(() -> {
            task.run();
            return true;
        });
    }

    /** Call it at each tick of the session. */
    public void advance() {
        while (!waiting.isEmpty() && waiting.element().run()) {
            waiting.poll();
        }
    }

    /** Call it when the core has ended the session. */
    public void abandon() {
        waiting.clear();
    }

    private void add(Step step) {
        if (!waiting.isEmpty() || !step.run()) {
            waiting.add(step);
        }
    }

    private final class Submission implements Step, Lookup {
        private final long request;
        private final Requests.Attempt attempt;
        private final Action action;
        private final long expiresNs;
        private final long sinceNs = core.awakeNs();
        /** The core refuses another firm's account, whose IDs must be neither looked up nor remembered. */
        private final boolean owned;

        private boolean resolved;
        private boolean missing;
        private boolean failed;
        /** Unless a lookup says otherwise, nobody has answered it. */
        private RejectCause cause = RejectCause.NO_PRIMARY;

        Submission(long request, Requests.Attempt attempt, long expiresNs) {
            this.request = request;
            this.attempt = attempt;
            this.expiresNs = expiresNs;
            action = attempt.action();
            owned = login.firm().owns(action.account);
        }

        void resolve() {
            RecentActions.Sent named = action.hasRef() ? shared.recent.namedBy(action) : null;
            resolved =
                    !action.hasRef() || !owned || action.problem() != null || (named != null && named.order() == null);
            if (!resolved) {
                failed = false;
                session.lookUpOrder(probeFor(action.refId), this::onResolved, this);
            }
        }

        @Override
        public boolean run() {
            if (resolved) {
                send();
                return true;
            }
            if (core.awakeNs() - sinceNs > WAIT_LIMIT_NS) {
                client.onReject(request, cause, RETRY_MS, null);
                return true;
            }
            if (failed) {
                resolve(); // A takeover may be over by now.
                lookForRepeat();
            }
            return false;
        }

        @Override
        public void onFound(EventReader event) {
            if (event.action.hasRef()) {
                action.refId.set(event.action.refId);
            }
            onResolved();
        }

        @Override
        public void onMissing() {
            missing = true;
            onResolved();
        }

        @Override
        public void onFailed(RejectCause why) {
            failed = true;
            cause = why;
        }

        /** A repeat is owed its first outcome without a primary too, whatever order it names. */
        private void lookForRepeat() {
            session.lookUp(probeFor(action.clientId), new Lookup() {
                @Override
                public void onFound(EventReader event) {
                    onResolved();
                }

                @Override
                public void onMissing() {}

                @Override
                public void onFailed(RejectCause why) {}
            });
        }

        private Action probeFor(ClientId id) {
            var probe = new Action();
            probe.kind = ActionKind.CANCEL;
            probe.account = action.account;
            probe.instrument = action.instrument;
            probe.clientId.set(id);
            probe.refId.set(id);
            return probe;
        }

        private void onResolved() {
            resolved = true;
            shared.later.execute(ChainFollower.this::advance);
        }

        private void send() {
            RecentActions.Sent named = missing ? shared.recent.namedBy(action) : null;
            long nowNs = System.nanoTime();
            if (named != null && named.order() != null && nowNs - named.atNs() < IN_FLIGHT_NS) {
                action.refId.set(named.order());
            }
            if (owned) {
                shared.recent.add(action, nowNs);
            }
            session.submit(request, action, attempt.resubmission(), expiresNs);
        }
    }
}
