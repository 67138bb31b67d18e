package halyard.gateway.core.orders;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.Notes;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks an action's {@code refId} back to the ID of its order's new. It believes acks and the history first, and an
 * unacked amendment only once the primary has missed its ID, or has it as a later request's. A miss may be stale by the
 * time that the action is sequenced, and a new in flight may be a repeat, so either leaves the action
 * {@link Action#guessesRef guessing}.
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
    /** The IDs and outdated notes that it has left behind, since a client's may form a ring. */
    private @Nullable Set<Object> passed;
    /** The first that it went through. Moving that on lets a retry start where this search has got to. */
    private @Nullable Attempted through;

    /** The note that the reference which it is following is bound to. */
    private @Nullable Attempted bound;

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
        if (bound != null && bound.precedes(event)) {
            onMissing();
        } else if (givesFirstId(event)) {
            onFirstId(event.action.hasRef() ? event.action.refId : action.refId);
        } else {
            stepTo(event.action.refId, null);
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
        Attempted attempt = note();
        ClientId earlier = attempt == null ? null : attempt.named();
        if (attempt == null || earlier == null) {
            end(!isIdReused()); // A wrong guess would lead to the later request's order.
        } else if (attempt.isContested(ChainResolver.nowNs(core))) {
            failure = RejectCause.OVERLOAD; // The primary will soon know which of the two the ID names.
        } else {
            through = through == null ? attempt : through;
            if (scout == null && action.kind.isUrgent()) {
                scout = new ChainScout(session, this::noteFor);
            }
            stepTo(earlier, attempt.via());
        }
    }

    @Override
    public void onFailed(RejectCause cause) {
        failure = cause;
        advancing = false;
        shed = asking && cause == RejectCause.OVERLOAD;
    }

    OrderSearch start(@Nullable Attempted meaning) {
        bound = meaning;
        asking = true;
        walk();
        asking = false;
        if (!over && own != null && action.kind == ActionKind.CANCEL) {
            core.shardOf(action.instrument).soughtCancels.add(action);
        }
        return this;
    }

    private void walk() {
        ClientId firstId = isIdReused() ? null : resolver.firstIdOf(core, action);
        if (firstId != null) {
            pointTo(firstId, null);
            end(false);
        } else if (Notes.areTouchedBy(action)) {
            end(false);
        } else if (mayGuess() && !isIdReused() && namesNewInFlight()) {
            unproven = true;
            end(true);
        } else if (scout != null && scout.hasMissed(action.refId)) {
            onMissing();
        } else {
            if (scout != null) {
                scout.lookBehind(action, note());
            }
            lookUp();
        }
    }

    /** Only a whole lookup gives the position, which tells the uses of an ID apart. */
    private void lookUp() {
        Action probe = Lookup.probe(action, action.refId);
        if (isIdReused()) {
            session.lookUp(probe, this);
        } else {
            session.lookUpOrder(probe, this::onIdOfANew, this);
        }
    }

    private void onIdOfANew() {
        if (!over && isIdReused()) {
            lookUp();
        } else {
            onFirstId(action.refId);
        }
    }

    /** Since the reference that it is following was made. */
    private boolean isIdReused() {
        return bound != null && bound.isOutdated();
    }

    private @Nullable Attempted note() {
        return noteFor(action, bound);
    }

    private @Nullable Attempted noteFor(Action naming, @Nullable Attempted meaning) {
        return resolver.noteFor(core, session.firmId(), naming, meaning, aliases);
    }

    private boolean namesNewInFlight() {
        Attempted attempt = note();
        return attempt != null && attempt.isNewInFlight(ChainResolver.nowNs(core));
    }

    /** A wrong guess is rejected. A cancel is then sent again, but a reduce would have lost its place and be shed. */
    private boolean mayGuess() {
        return own != null && action.kind != ActionKind.REDUCE;
    }

    private void onFirstId(ClientId firstId) {
        if (!over) {
            resolver.learn(core, action, action.refId, firstId);
            pointTo(firstId, null);
            end(false);
        }
    }

    private void stepTo(ClientId earlier, @Nullable Attempted meaning) {
        passed = passed == null ? new HashSet<>() : passed;
        passed.add(placeOf(action.refId, bound));
        if (passed.contains(placeOf(earlier, meaning))) {
            end(false);
        } else {
            pointTo(earlier, meaning);
            walk();
        }
    }

    private static Object placeOf(ClientId id, @Nullable Attempted meaning) {
        return meaning != null && meaning.isOutdated() ? meaning : id.toString();
    }

    private void pointTo(ClientId id, @Nullable Attempted meaning) {
        ClientId copy = id.copy();
        action.refId.set(copy);
        bound = meaning;
        if (own != null) {
            own.pointTo(copy, meaning);
        }
        if (through != null) {
            through.pointTo(copy, meaning);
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
