package halyard.gateway.core;

import halyard.events.EventReader;
import halyard.gateway.core.ChainResolver.Attempted;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks an action's {@code refId} back to the ID of its order's new. It believes acks and the history first, and an
 * unacked amendment only once the primary has missed its ID. A miss may be stale by the time that the action is
 * sequenced, and a new in flight may be a repeat, so either leaves the action {@link Action#guessesRef guessing}.
 */
public final class OrderSearch implements Lookup {
    private final ChainResolver resolver;
    private final GatewayCore core;
    private final Session session;
    private final Action action;
    /** Null for a question. */
    private final @Nullable Attempted own;

    private final ChainResolver.Aliases aliases;
    private final Runnable onOver;
    /** The IDs that it has left behind, since a client's may form a ring. */
    private @Nullable Set<String> passed;
    /** The first that it went through. Moving that on lets a retry start where this search has got to. */
    private @Nullable Attempted through;

    /** The note of the request whose reference it is following. */
    private long asOf;

    private @Nullable ChainScout scout;
    private @Nullable RejectCause failure;
    /** The last that it heard was the primary's miss. */
    private boolean advancing;

    private boolean over;
    private boolean unproven;
    private boolean asking;
    private boolean shed;

    OrderSearch(
            ChainResolver resolver,
            GatewayCore core,
            Session session,
            Action action,
            @Nullable Attempted own,
            ChainResolver.Aliases aliases,
            Runnable onOver) {
        this.resolver = resolver;
        this.core = core;
        this.session = session;
        this.action = action;
        this.own = own;
        this.aliases = aliases;
        this.onOver = onOver;
        asOf = resolver.lastNumber();
    }

    public boolean isOver() {
        return over;
    }

    /** Whether the ID that it named is not known to be sequenced. An action with that ID may still have to go first. */
    public boolean isUnproven() {
        return unproven;
    }

    /** Why it has stopped until {@link #tryAgain}, or null. */
    public @Nullable RejectCause failure() {
        return over ? null : failure;
    }

    /** Whether the gateway had no room for the last try. Any other failure is for want of a replica's answer. */
    public boolean wasShed() {
        return shed;
    }

    /** What to reject the action with, if the search has taken too long. */
    public RejectCause causeOfDelay() {
        int shard = core.shardOf(action.instrument).index;
        return shed || (advancing && core.canReach(shard)) ? RejectCause.OVERLOAD : core.absenceCause(shard);
    }

    public void tryAgain() {
        failure = null;
        shed = false;
        asking = true;
        walk();
        asking = false;
        if (over) {
            onOver.run();
        } else if (own != null) {
            lookForRepeat();
        }
    }

    @Override
    public void onFound(EventReader event) {
        if (over) {
            return;
        }
        if (givesFirstId(event)) {
            onFirstId(event.action.hasRef() ? event.action.refId : action.refId);
        } else {
            stepTo(event.action.refId);
        }
    }

    /** What an amendment named need not be a new's ID, if it found no open order. */
    static boolean givesFirstId(EventReader event) {
        return !event.action.hasRef() || event.result.orderId != 0;
    }

    @Override
    public void onMissing() {
        if (over) {
            return;
        }
        unproven = true;
        advancing = true;
        Attempted attempt = resolver.attemptNamedBy(session, action, asOf);
        ClientId earlier = aliases.earlierId(action);
        if (earlier != null) {
            stepTo(earlier);
        } else if (attempt == null || attempt.named == null) {
            end(true);
        } else if (ChainResolver.isContested(core, attempt)) {
            failure = RejectCause.OVERLOAD; // The primary will soon know which of the two the ID names.
        } else {
            through = through == null ? attempt : through;
            asOf = Math.min(asOf, attempt.number);
            if (scout == null && action.kind.isUrgent()) {
                scout = new ChainScout(resolver, session);
            }
            stepTo(attempt.named);
        }
    }

    @Override
    public void onFailed(RejectCause cause) {
        failure = cause;
        advancing = false;
        shed = asking && cause == RejectCause.OVERLOAD;
    }

    OrderSearch start() {
        asking = true;
        walk();
        asking = false;
        if (!over && own != null && action.kind == ActionKind.CANCEL) {
            core.shardOf(action.instrument).soughtCancels.add(action);
        }
        return this;
    }

    private void walk() {
        ClientId firstId = resolver.firstIdOf(core, action);
        if (firstId != null) {
            pointTo(firstId);
            end(false);
        } else if (Notes.areTouchedBy(action)) {
            end(false);
        } else if (mayGuess() && resolver.namesNewInFlight(core, session, action, asOf)) {
            unproven = true;
            end(true);
        } else if (scout != null && scout.hasMissed(action.refId)) {
            onMissing();
        } else {
            if (scout != null) {
                scout.lookBehind(action, asOf);
            }
            session.lookUpOrder(Lookup.probe(action, action.refId), () -> onFirstId(action.refId), this);
        }
    }

    /** A wrong guess is rejected. A cancel is then sent again, but a reduce would have lost its place and be shed. */
    private boolean mayGuess() {
        return own != null && action.kind != ActionKind.REDUCE;
    }

    private void onFirstId(ClientId firstId) {
        if (!over) {
            resolver.learn(core, action, action.refId, firstId);
            pointTo(firstId);
            end(false);
        }
    }

    private void stepTo(ClientId earlier) {
        passed = passed == null ? new HashSet<>() : passed;
        passed.add(action.refId.toString());
        if (passed.contains(earlier.toString())) {
            end(false);
        } else {
            pointTo(earlier);
            walk();
        }
    }

    private void pointTo(ClientId id) {
        ClientId copy = id.copy();
        action.refId.set(copy);
        if (own != null) {
            own.named = copy;
        }
        if (through != null) {
            through.named = copy;
        }
    }

    /** A repeat is owed its first outcome without a primary too, whatever order it names. */
    private void lookForRepeat() {
        Lookup.ifUsed(session, action, () -> {
            if (!over) {
                end(false);
            }
        });
    }

    private void end(boolean guesses) {
        over = true;
        action.guessesRef = guesses && own != null;
        if (!asking) {
            onOver.run();
        }
    }
}
