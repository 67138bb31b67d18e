package halyard.gateway.base;

import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/**
 * A session, as the packages below it see it: its key, its rare states, and the answers that any request may get. The rare states
 * are bits of one word, so a plain order tests them all at once. Its client hears no answer once it has ended.
 */
public abstract class Caller {
    public static final int CLOSED = 1;
    /** Its adapter has thrown, so it hears nothing but its end. */
    public static final int FAILED = 1 << 1;
    /** Session 0, which has no actions and no reports of its own. */
    public static final int UNNAMED = 1 << 2;
    /** Its number may yet turn out to be a FIX name's. */
    public static final int CLAIMING = 1 << 3;
    /** Its logon may yet be refused, and the next would skip the reports of anything that it had sent. */
    public static final int MAY_BE_REFUSED = 1 << 4;
    /** Its logon has yet to be answered, and nothing may go ahead of that. */
    public static final int HELD = 1 << 5;
    /** It is no sharer, and its generation is yet to come, yet to be used, or over. */
    public static final int UNRANKED = 1 << 6;
    /** Its reports or feed have yet to find their start on some shard. */
    public static final int UNPLACED = 1 << 7;

    public static final String AMBIGUOUS = "ambiguous chain, so no order was touched; give the first ID";

    public final int key;
    public final Meters meters;
    public final Outflow outflow;
    /** Until its rate limit lets another order pass. */
    public int rateWaitMs;

    /** Its latest input reached this host no earlier, on the loop's clock. */
    public long inputSinceNs;
    /** When that was read, on the awake clock. */
    public long inputReadNs;
    // Of its latest ack and its latest tick, on the busy clock.
    public long answeredNs;
    public long tickedNs;

    protected final AwakeClock clock;
    private final RequestListener client;

    private final RetryAdvice advice = new RetryAdvice();
    private int rareStates;

    protected Caller(Context context, int key, Meters meters, RequestListener client) {
        this.key = key;
        this.meters = meters;
        this.client = client;

        clock = context.clock();
        inputSinceNs = context.loop().nanoTime();
        inputReadNs = clock.nowNs();
        tickedNs = clock.busyNs();
        outflow = new Outflow(context, client, firmId());
        set(UNNAMED, SessionKey.number(key) == 0);
        meters.addSessions(1);
    }

    public boolean isPlain() {
        return rareStates == 0;
    }

    /** Whether it is in any of these states. */
    public boolean is(int states) {
        return (rareStates & states) != 0;
    }

    public void set(int state, boolean holds) {
        rareStates = holds ? rareStates | state : rareStates & ~state;
    }

    public boolean isOpen() {
        return !is(CLOSED);
    }

    public boolean isNamed() {
        return !is(UNNAMED);
    }

    public int firmId() {
        return SessionKey.firm(key);
    }

    /** Whether an answer that can't be paced may be sent. If not, the session ends at its next tick. */
    public boolean takesAnswers() {
        return isOpen() && !outflow.isOverrun();
    }

    /** Rejects a new order for want of time, so an adapter need not even read it. */
    public void shed(long request) {
        reject(request, RejectCause.OVERLOAD, advice.pauseMsAfterShedding(clock.nowNs()), null);
    }

    public void reject(long request, RejectCause cause, @Nullable Site trySite) {
        reject(request, cause, RetryAdvice.pauseMs(cause, rateWaitMs), trySite);
    }

    /** For a request that no shard has seen. To a resubmission, OVERLOAD would say that its ID has no outcome. */
    public void turnAway(long request, boolean resubmission, RejectCause cause) {
        if (resubmission && cause == RejectCause.OVERLOAD) {
            unknown(request);
        } else {
            reject(request, cause, null);
        }
    }

    public void invalid(long request, String reason) {
        if (isOpen()) {
            client.onInvalid(request, reason);
        }
    }

    /** Calls the request invalid if it has a problem. */
    public boolean admitUnless(long request, @Nullable String problem) {
        if (problem != null) {
            invalid(request, problem);
        }
        return problem == null;
    }

    public void unknown(long request) {
        if (isOpen()) {
            meters.onUnknown();
            client.onUnknown(request);
        }
    }

    /** Closes the whole session, and tells its client why. */
    public void end(EndCause cause, String reason) {
        if (isOpen()) {
            close();
            client.onEnded(cause, reason);
        }
    }

    /** Whether a request may have come with a key that has ended, or names an account that the firm has lost. It is never sent. */
    public abstract boolean disowns(int account);

    /** The same for a request that names no account. */
    public boolean disownsAll() {
        return disowns(0);
    }

    /** Ends the session without a word to its client. */
    public abstract void close();

    /** For its session, once. */
    protected void onClosed() {
        set(CLOSED, true);
        meters.addSessions(-1);
    }

    private void reject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        if (isOpen()) {
            meters.onReject(cause);
            client.onReject(request, cause, retryAfterMs, trySite);
        }
    }
}
