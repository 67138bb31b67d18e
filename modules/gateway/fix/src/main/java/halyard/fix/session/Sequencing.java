package halyard.fix.session;

import halyard.fix.session.HeldMessages.Held;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Header;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MessageReader;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.SentLog;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** FIX's rules for message numbers: gaps, duplicates, resets and resends. */
public final class Sequencing {
    private static final long ASK_AGAIN_NS = 2_000_000_000L;
    private static final long RESEND_COST_NS = 100_000_000;
    private static final long RESEND_BURST_NS = 20 * RESEND_COST_NS;

    /** Hears what the client says it lacks. */
    public interface Listener {
        /** Before the messages from {@code first} on are sent again. Returns false if a gap fill would hide reports. */
        boolean onResendRequest(long first);

        /** They are no longer kept, so the session must end. */
        void onLateResendRequest(long first);

        /** Logs the client out, once the next logon would replay what it has asked for. */
        void dismiss(String reason);

        void logOut(String reason);
    }

    private final Arrivals arrivals;
    private final Sender sender;
    private final HeldMessages held = new HeldMessages();
    private final MessageReader sentReader;
    private final Listener listener;
    private @Nullable SentLog sent;
    private long expected = 1;
    private long logonNumber;
    /** The first number that the Logon's answer asked for. */
    private long firstAsked;
    // The messages from one number up to another were taken before earlier ones turned out to be wanted.
    private long takenFrom;
    private long takenBefore;
    // A ResendRequest whose answer must wait, as its first and last message. The first is 0 until it has come.
    private boolean holdsResend;
    private long heldFirst;
    private long heldLast;
    /** Of the last message that came in its turn. Any between this and {@link #expected} came early, or not at all. */
    private long lastInTurn;
    /** The client has been asked for all up to here. */
    private long askedUpTo;

    private long progressNs;
    private long resendsPaidNs;

    public Sequencing(SessionContext context, Arrivals arrivals, Listener listener) {
        this.listener = listener;
        this.arrivals = arrivals;
        sender = context.sender();
        sentReader = context.thread().spareReader;
    }

    public long expected() {
        return expected;
    }

    /** The client's messages from {@code first} on are still wanted, if they come before its Logon. */
    public void start(long first, long logonNumber, long firstOfAnswers, long nowNs) {
        sender.setNextNumber(firstOfAnswers);
        sent = new SentLog(sender, sentReader);
        this.logonNumber = logonNumber;
        expected = first < logonNumber ? first : logonNumber + 1;
        firstAsked = Math.min(first, logonNumber);
        lastInTurn = expected - 1;
        askedUpTo = logonNumber;
        progressNs = nowNs;
    }

    /**
     * Asks for the messages before the Logon that {@link #start} took for answered. The client's own request then waits for {@link
     * #releaseResend}, since only that shows the next logon a new series.
     */
    public void askFromTheFirst() {
        if (firstAsked > 1) {
            takenFrom = firstAsked;
            takenBefore = expected;
            firstAsked = 1;
            expected = 1;
            lastInTurn = 0;
            holdsResend = true;
            askForResend();
        }
    }

    public boolean holdsResend() {
        return holdsResend;
    }

    public void releaseResend(long nowNs) {
        holdsResend = false;
        if (heldFirst > 0) {
            resend(heldFirst, heldLast, nowNs);
        }
    }

    /** Whether the message says that it is a copy, of one whose turn has passed. */
    public boolean isDuplicate(Message message, long number) {
        Value flag = message.valueOf(Tag.POSS_DUP_FLAG);
        return number > 0 && number < expected && flag != null && flag.contentEquals("Y");
    }

    /** For a client whose Logon's answer can't say what is wanted. */
    public void askForGapBeforeLogon() {
        if (expected < logonNumber) {
            askForResend();
        }
    }

    /** Returns whether the message is the next in turn, and is not one that only concerns the numbers. */
    public boolean admits(Message message, long number, long nowNs) {
        char type = MsgType.of(message);
        if (type == MsgType.SEQUENCE_RESET && !Fields.flag(message, Tag.GAP_FILL_FLAG)) {
            skipTo(message);
            firstAsked = 1; // The client has given up all that came before.
            return false;
        }
        if (number < expected) {
            onTooLow(message, number, nowNs);
            return false;
        }
        boolean inTurn = number == expected;
        if (inTurn) {
            lastInTurn = expected++;
            progressNs = nowNs;
        } else if (takenFrom > 0 && number < logonNumber) {
            askForGap(logonNumber, nowNs); // It answers the first request, and the second brings it again.
            return false;
        } else if (held.add(new Held(number, message.frame(), arrivals.newDeadline(message)))) {
            askForGap(number, nowNs);
        } else {
            listener.logOut("over " + HeldMessages.MAX_BYTES + " bytes came behind the gap at " + expected);
            return false;
        }
        // These two are served out of turn too, or each side could wait for the other.
        if (type == MsgType.RESEND_REQUEST) {
            resend(message, nowNs);
            return false;
        }
        if (type == MsgType.SEQUENCE_RESET && inTurn) {
            skipTo(message);
            return false;
        }
        return inTurn || type == MsgType.LOGOUT;
    }

    /** The next message that came behind a gap which has since been filled, or skipped together with it. */
    public @Nullable Held takeHeld(long nowNs) {
        if (expected >= takenFrom && expected < takenBefore) {
            expected = takenBefore;
        }
        expected += expected == logonNumber ? 1 : 0;
        Held next = held.takeUpTo(expected);
        if (next != null) {
            expected = Math.max(expected, next.number() + 1);
            progressNs = nowNs;
        }
        return next;
    }

    /** Like {@link #admits}, for a message from {@link #takeHeld}. */
    public boolean admitsHeld(Message message) {
        char type = MsgType.of(message);
        if (type == MsgType.SEQUENCE_RESET) {
            fillAgain(message);
        }
        return type != MsgType.SEQUENCE_RESET && type != MsgType.RESEND_REQUEST && type != MsgType.LOGOUT;
    }

    private void onTooLow(Message message, long number, long nowNs) {
        char type = MsgType.of(message);
        if (Fields.flag(message, Tag.POSS_DUP_FLAG)) {
            if (type != MsgType.SEQUENCE_RESET) {
                Header.checkOriginalTime(message);
            } else if (number > lastInTurn) {
                fillAgain(message);
            }
        } else if (type == MsgType.RESEND_REQUEST) {
            resend(message, nowNs);
        } else {
            listener.logOut("MsgSeqNum too low, expecting " + expected + " but received " + number);
        }
    }

    /** A gap fill may start among messages that were held, and reach beyond them. */
    private void fillAgain(Message gapFill) {
        expected = Math.max(expected, Fields.number(gapFill, Tag.NEW_SEQ_NO));
    }

    private void askForGap(long number, long nowNs) {
        if (expected > askedUpTo || nowNs - progressNs > ASK_AGAIN_NS) {
            askedUpTo = number;
            progressNs = nowNs;
            askForResend();
        }
    }

    private void askForResend() {
        sender.begin(MsgType.RESEND_REQUEST).put(Tag.BEGIN_SEQ_NO, expected).put(Tag.END_SEQ_NO, 0);
        sender.send();
    }

    private void skipTo(Message message) {
        long next = Fields.number(message, Tag.NEW_SEQ_NO);
        if (next < expected) {
            throw new Malformed(Tag.NEW_SEQ_NO, Malformed.WRONG_VALUE, "must be at least " + expected);
        }
        expected = next;
    }

    private void resend(Message message, long nowNs) {
        long newest = sender.nextNumber() - 1;
        long first = Fields.number(message, Tag.BEGIN_SEQ_NO);
        long end = Fields.number(message, Tag.END_SEQ_NO);
        long last = end == 0 ? newest : Math.min(end, newest);
        if (first < 1 || first > last) {
            throw new Malformed(Tag.BEGIN_SEQ_NO, Malformed.WRONG_VALUE, "must be 1 to " + last);
        }
        if (holdsResend) {
            heldFirst = heldFirst == 0 ? first : Math.min(heldFirst, first);
            heldLast = Math.max(heldLast, last);
        } else {
            resend(first, last, nowNs);
        }
    }

    private void resend(long first, long last, long nowNs) {
        boolean mayResend = listener.onResendRequest(first);
        resendsPaidNs = Math.max(resendsPaidNs, nowNs) + RESEND_COST_NS;
        if (resendsPaidNs - nowNs > RESEND_BURST_NS) {
            listener.dismiss("over 10 ResendRequests a second; log on again for a replay");
        } else if (!mayResend || !Objects.requireNonNull(sent).resend(first, last)) {
            listener.onLateResendRequest(first);
        }
    }
}
