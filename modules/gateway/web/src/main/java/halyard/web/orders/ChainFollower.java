package halyard.web.orders;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.orders.Expiry;
import halyard.gateway.core.orders.OrderSearch;
import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.web.json.Requests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a session's actions to the core, each once it names its order by the ID of the order's new. The client may have
 * given the ID of any later action on the order, which takes a lookup. All but cancels stay in the order that they came.
 * A cancel waits only for its own lookup, through a takeover if need be.
 */
public final class ChainFollower {
    /** With the core's own 1.5 s for an answer, it must stay under the promised 2. */
    private static final long WAIT_LIMIT_NS = 350_000_000;
    /** As long as the core holds a cancel. */
    private static final long CANCEL_WAIT_LIMIT_NS = 1_500_000_000;
    /** Of a request's wait before it came here, so much counts. After a pause of the gateway it must still get its chance. */
    private static final long MAX_COUNTED_WAIT_NS = 450_000_000;
    /** Between tries while there is no primary, when only a hit can end a search. */
    private static final long HOPELESS_PAUSE_NS = 100_000_000;

    private static final int MAX_WAITING = 16_384;
    private static final int RETRY_MS = 20;

    /** Hears of an action that has waited so long that the core's limit would no longer bring its answer in time. */
    public interface Lateness {
        /** Returns the number that the core is to know it by. */
        long adopt(long request, Action action, long sinceNs);
    }

    private interface Step {
        /** Returns false if it must wait. */
        boolean run();
    }

    private final Chains chains;
    private final GatewayCore core;
    private final Login login;
    private final Session session;
    private final Client client;
    private final Lateness lateness;
    private final ArrayDeque<Step> line = new ArrayDeque<>();
    /** By shard, oldest first. */
    private final List<Set<Submission>> heldCancels = new ArrayList<>();
    /** The newest with each ID, of those that wait. */
    private final Map<ScopedId, Submission> unsent = new HashMap<>();

    private int heldCount;
    private long lastNumber;

    public ChainFollower(
            Chains chains,
            GatewayCore core,
            Login login,
            Session session,
            Client client,
            int shardCount,
            Lateness lateness) {
        this.chains = chains;
        this.core = core;
        this.login = login;
        this.session = session;
        this.client = client;
        this.lateness = lateness;
        for (int shard = 0; shard < shardCount; shard++) {
            heldCancels.add(new LinkedHashSet<>());
        }
    }

    /** A caller that has no time limit of its own says how long ago the action may have reached the gateway. */
    public void submit(long request, Requests.Attempt attempt, long expiresNs, long waitedNs) {
        Action action = attempt.action();
        boolean owned = core.belongsTo(login.firm(), action.account);
        if (!owned || action.problem() != null || (Expiry.isShed(expiresNs) && !action.kind.isUrgent())) {
            // It is never sequenced, so it needs no place in the line.
            if (owned) {
                chains.resolver.note(core, session, action);
            }
            session.submit(request, action, attempt.resubmission(), expiresNs);
            return;
        }
        var submission = new Submission(request, attempt, expiresNs, waitedNs);
        submission.resolve();
        boolean waits = submission.mustWait();
        // Orders leave half of the room to cancels.
        if (waits && line.size() + heldCount >= MAX_WAITING / (action.kind.isUrgent() ? 1 : 2)) {
            client.onReject(request, RejectCause.OVERLOAD, RETRY_MS, null);
        } else if (waits) {
            submission.enter();
        } else {
            submission.send();
        }
    }

    /** Call it with each ack that the session gets. */
    public void onAck(EventReader event) {
        chains.resolver.onAck(core, event);
    }

    /** It must not overtake the orders so far. {@code waitedNs} is as for {@link #submit}. */
    public void massCancel(long request, MassCancel cancel, long waitedNs) {
        long number = ++lastNumber;
        long sinceNs = core.awakeNs();
        add(() -> {
            boolean ready =
                    IntStream.range(0, heldCancels.size()).noneMatch(shard -> yieldsToCancel(shard, number, sinceNs));
            if (ready) {
                session.massCancel(request, cancel, core.awakeNs() - sinceNs + Math.min(waitedNs, MAX_COUNTED_WAIT_NS));
            }
            return ready;
        });
    }

    /** Closes the session once all its actions have been passed on. */
    public void close() {
        add(() -> {
            if (heldCount == 0) {
                session.close();
            }
            return heldCount == 0;
        });
    }

    /** Call it when the core has ended the session. */
    public void abandon() {
        line.clear();
        heldCancels.forEach(Set::clear);
        heldCount = 0;
        unsent.clear();
    }

    boolean isIdle() {
        return line.isEmpty() && heldCount == 0;
    }

    /** Tries failed lookups again, and ends waits that are too long. */
    void look() {
        for (Set<Submission> held : heldCancels) {
            List.copyOf(held).forEach(this::release);
        }
        advance();
    }

    private void advance() {
        while (!line.isEmpty() && line.element().run()) {
            line.poll();
        }
    }

    private void add(Step step) {
        line.add(step);
        chains.watch(this);
        advance();
    }

    private void release(Submission cancel) {
        Set<Submission> held = heldCancels.get(cancel.shard);
        if (held.contains(cancel) && cancel.run() && held.remove(cancel)) {
            heldCount--;
        }
    }

    /** Without a primary, what passes a cancel is rejected anyway, and should be told so at once. */
    private boolean yieldsToCancel(int shard, long number, long sinceNs) {
        Set<Submission> held = heldCancels.get(shard);
        return !held.isEmpty()
                && held.iterator().next().number < number
                && core.canReach(shard)
                && core.awakeNs() - sinceNs <= WAIT_LIMIT_NS;
    }

    private final class Submission implements Step {
        private final long number = ++lastNumber;
        private final long request;
        private final Requests.Attempt attempt;
        private final Action action;
        private final int shard;
        private final long expiresNs;
        /** When it reached the gateway, as far as that counts. */
        private final long cameNs;
        /** When its wait here began. */
        private final long sinceNs;

        private @Nullable OrderSearch search;
        /** The waiting action whose ID it names. */
        private @Nullable Submission named;
        /** The cancels that wait for it because they name its ID. */
        private @Nullable List<Submission> followers;

        private long triedNs = core.awakeNs();
        /** It has waited here, and no longer does. */
        private boolean gone;

        Submission(long request, Requests.Attempt attempt, long expiresNs, long waitedNs) {
            this.request = request;
            this.attempt = attempt;
            this.expiresNs = expiresNs;
            action = attempt.action();
            shard = Sharding.shardOf(action.instrument, heldCancels.size());
            cameNs = core.awakeNs() - Math.min(waitedNs, MAX_COUNTED_WAIT_NS);
            sinceNs = isCancel() ? cameNs : core.awakeNs();
        }

        boolean isCancel() {
            return action.kind == ActionKind.CANCEL;
        }

        void resolve() {
            if (action.hasRef()) {
                named = isCancel() ? unsent.get(ScopedId.namedBy(action)) : null;
                search = chains.resolver.follow(core, session, action, this::stir);
            } else {
                chains.resolver.note(core, session, action);
            }
        }

        boolean mustWait() {
            return (search != null && !search.isOver()) || (isCancel() ? awaitsNamed() : !isIdle());
        }

        void enter() {
            if (isCancel()) {
                follow(named);
                unsent.put(ScopedId.of(action), this);
                heldCancels.get(shard).add(this);
                heldCount++;
                chains.watch(ChainFollower.this);
            } else {
                unsent.put(ScopedId.of(action), this);
                add(this);
            }
        }

        @Override
        public boolean run() {
            if (search != null && !search.isOver()) {
                return keepSearching(search);
            }
            boolean waits = isCancel() ? awaitsNamed() : yieldsToCancel(shard, number, sinceNs);
            if (!waits) {
                leave();
                send();
            }
            return !waits;
        }

        void send() {
            boolean late = (isCancel() || gone) && core.awakeNs() - cameNs > WAIT_LIMIT_NS;
            long known = late ? lateness.adopt(request, action, cameNs) : request;
            session.submit(known, action, attempt.resubmission(), expiresNs);
        }

        /** Returns true if it has given up. */
        private boolean keepSearching(OrderSearch unfinished) {
            long nowNs = core.awakeNs();
            if (nowNs - sinceNs > (isCancel() ? CANCEL_WAIT_LIMIT_NS : WAIT_LIMIT_NS)) {
                leave();
                if (attempt.resubmission() && !isCancel()) {
                    session.recall(request, action, unfinished.causeOfDelay());
                } else {
                    client.onReject(request, unfinished.causeOfDelay(), RETRY_MS, null);
                }
                return true;
            }
            boolean hopeful = core.canReach(shard) && !unfinished.wasShed();
            if (unfinished.failure() != null && (hopeful || nowNs - triedNs > HOPELESS_PAUSE_NS)) {
                triedNs = nowNs;
                unfinished.tryAgain();
            }
            return false;
        }

        private boolean awaitsNamed() {
            return search != null && search.isUnproven() && named != null && !named.gone;
        }

        private void follow(@Nullable Submission earlier) {
            if (earlier != null) {
                if (earlier.followers == null) {
                    earlier.followers = new ArrayList<>();
                }
                earlier.followers.add(this);
            }
        }

        private void leave() {
            gone = true;
            named = null;
            unsent.remove(ScopedId.of(action), this);
            if (followers != null) {
                followers.forEach(Submission::stir);
            }
        }

        private void stir() {
            chains.later.execute(() -> {
                release(this);
                advance();
            });
        }
    }
}
