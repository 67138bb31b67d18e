package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.EndCause;
import halyard.orders.SessionKey;
import java.util.ArrayDeque;

/**
 * Has the journal say that a session's number is no FIX name's, and never will be. Until then the session has no reports,
 * and its actions wait here.
 */
final class NumberClaim {
    /** West needs three trips. */
    private static final long WAIT_LIMIT_NS = 350_000_000;

    private static final int MAX_WAITING = 4096;

    private record Waiting(long request, long sinceNs, Runnable send) {}

    private final AwakeClock clock;
    private final Shard[] shards;
    private final Caller caller;
    private final int number;
    private final Runnable onGranted;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final NumberOwner owner;
    private final String ownText;

    NumberClaim(Context context, Shard[] shards, Caller caller, Runnable onGranted) {
        this.shards = shards;
        this.caller = caller;
        clock = context.clock();
        caller.set(Caller.CLAIMING, true);
        this.onGranted = onGranted;
        number = SessionKey.number(caller.key);
        owner = new NumberOwner(shards, caller.firmId(), number, context.loop()::wake);
        ownText = Integer.toString(number);
    }

    /** Returns whether there was room. */
    boolean hold(long request, Runnable send) {
        return waiting.size() < MAX_WAITING && waiting.add(new Waiting(request, clock.nowNs(), send));
    }

    /** Returns whether it is over. */
    boolean work() {
        if (caller.disownsAll()) { // A claim is sequenced too.
            waiting.forEach(each -> caller.reject(each.request, shards[0].replicas.absenceCause(), null));
            return true;
        }
        if (owner.claim(ownText)) {
            if (ownText.equals(owner.owner())) {
                caller.set(Caller.CLAIMING, false);
                onGranted.run();
                waiting.forEach(each -> each.send.run());
            } else {
                refuse(NumberOwner.refusalOf(number));
            }
            return true;
        }
        if (owner.awaitsNotes()) {
            refuse(FormerNotes.UNCOPIED);
            return true;
        }
        while (!waiting.isEmpty() && clock.nowNs() - waiting.element().sinceNs > WAIT_LIMIT_NS) {
            caller.reject(waiting.remove().request, shards[0].replicas.absenceCause(), null);
        }
        return !caller.isOpen() && waiting.isEmpty();
    }

    private void refuse(String reason) {
        waiting.forEach(each -> caller.invalid(each.request, reason));
        caller.end(EndCause.REVOKED, reason);
    }
}
