package halyard.gateway.reports;

import halyard.gateway.base.Caller;
import java.util.ArrayList;
import java.util.List;

/** Whom all of one session's readers read for. */
public final class Recipient {
    public final Caller caller;

    final StreamListener client;
    final OwnRequests requests;

    private final List<Start> starts = new ArrayList<>(0);

    public Recipient(Caller caller, StreamListener client, OwnRequests requests) {
        this.caller = caller;
        this.client = client;
        this.requests = requests;
    }

    /** The live stream shows something that the session's own connection sent. What came before it is fresh too. */
    public void onOwnRequest(int shard, long turn, long position) {
        if (caller.is(Caller.UNPLACED)) {
            List.copyOf(starts).forEach(start -> start.onOwnRequest(shard, turn, position));
        }
    }

    void await(Start start) {
        starts.add(start);
        caller.set(Caller.UNPLACED, true);
    }

    void forget(Start start) {
        starts.remove(start);
        caller.set(Caller.UNPLACED, !starts.isEmpty());
    }
}
