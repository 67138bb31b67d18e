package halyard.gateway.queries;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** Counts one session's questions that are under way. It may have a sixteenth as many as a shard takes. */
public final class Asker {
    public final Caller caller;

    final QueryListener client;

    private final int limit;
    private int pending;

    public Asker(Context context, Caller caller, QueryListener client) {
        this.caller = caller;
        this.client = client;
        limit = context.settings().queries() / 16;
    }

    public boolean isWaiting() {
        return pending > 0;
    }

    /** Counts a question, if there is room for it. */
    public boolean tryToBegin(Queries shard) {
        boolean hasRoom = pending < limit && shard.admits(caller.firmId());
        pending += hasRoom ? 1 : 0;
        return hasRoom;
    }

    /** The same, and otherwise rejects the request. */
    public boolean admit(long request, Queries shard) {
        if (tryToBegin(shard)) {
            return true;
        }
        caller.reject(request, RejectCause.OVERLOAD, null);
        return false;
    }

    public void onAnswered() {
        pending--;
    }

    /** Ends a question that was counted. */
    public void reject(long request, RejectCause cause, @Nullable Site trySite) {
        pending--;
        caller.reject(request, cause, trySite);
    }
}
