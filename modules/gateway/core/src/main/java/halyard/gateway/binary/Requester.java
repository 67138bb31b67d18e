package halyard.gateway.binary;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.gateway.base.Deadline;

/** What the readers of requests need of the connection that sent one. */
interface Requester {
    /** Whether an order that is read now must be offered to {@link #sheds}. */
    boolean isBehind();

    /** Returns whether the order is done with. */
    boolean sheds(long request, boolean resubmission, long deadlineNs);

    /** For the request that is being read. */
    Deadline stamp(Deadline deadline);

    RiskFrames risk();

    /** Returns whether the link has gone, with the frame being read, to a thread that serves feeds. */
    boolean leavesForFeed();

    /** Answers once the client has been told all that is listed by now. */
    void completeListing(long request, Deadline deadline);

    void sendHeartbeat();

    void onInvalid(long request, String reason);

    void close(CloseCode cause, String reason);
}
