package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.runtime.HashChains;
import java.util.ArrayList;
import java.util.List;

/**
 * The rule for resends: nothing is sent once a later request about the same order has been sent, since that one may have
 * been sequenced, whatever has been heard of it. A mass cancel is about every order that it covers. Cancels take no part:
 * an order ends the same way whether its cancel comes early or late.
 */
final class Overtaking {
    /** A mass cancel's place among the submissions. */
    static final class Sweep {
        final MassCancel cancel;
        private final long serial;
        private final Runnable sendIfDue;
        boolean overtaken;
        /** It wasn't answered at its first try, so new orders that would overtake it are rejected. */
        boolean delayed;

        private Sweep(MassCancel cancel, long serial, Runnable sendIfDue) {
            this.sendIfDue = sendIfDue;
            this.cancel = cancel;
            this.serial = serial;
        }
    }

    /** All of an account's quotes in an instrument are about the same two orders. */
    private static final ClientId ANY_QUOTE = new ClientId();

    private final long seed;
    private final int session;
    private final SubmissionTable table;
    /** The open submissions that have not been overtaken, so a chain stays short however busy its order is. */
    private final HashChains byOrder = new HashChains();

    private final List<Sweep> sweeps = new ArrayList<>();
    private long lastSerial;

    Overtaking(long seed, int session, SubmissionTable table) {
        this.seed = seed;
        this.session = session;
        this.table = table;
    }

    long lastSerial() {
        return lastSerial;
    }

    void open(Submission submission) {
        Action action = submission.action;
        submission.serial = ++lastSerial;
        submission.overtaken = false;
        if (takesPart(submission)) {
            ClientId name = action.isQuote() ? ANY_QUOTE : action.refId;
            submission.orderHash = action.hasRef() || action.isQuote()
                    ? name.quickHash(seed, action.account, action.instrument)
                    : submission.hash;
            byOrder.add((int) submission.orderHash, submission.slot);
        }
    }

    void close(Submission submission) {
        if (takesPart(submission)) {
            byOrder.remove(submission.slot);
        }
    }

    Sweep open(MassCancel cancel, Runnable sendIfDue) {
        var sweep = new Sweep(cancel, ++lastSerial, sendIfDue);
        sweeps.add(sweep);
        return sweep;
    }

    void close(Sweep sweep) {
        sweeps.remove(sweep);
    }

    boolean wouldOvertakeADelayedSweep(Submission submission) {
        for (int i = 0; i < sweeps.size(); i++) {
            Sweep sweep = sweeps.get(i);
            if (sweep.delayed && !sweep.overtaken && wouldOvertake(submission, sweep)) {
                return true;
            }
        }
        return false;
    }

    /** A mass cancel stays ahead of the orders that followed it, which could otherwise meet those that it ends. */
    void sendSweepsBefore(Submission submission) {
        for (int i = 0; i < sweeps.size(); i++) {
            Sweep sweep = sweeps.get(i);
            if (sweep.delayed && !sweep.overtaken && sweep.serial < submission.serial) {
                sweep.sendIfDue.run();
            }
        }
    }

    void onSent(Submission sent) {
        if (!takesPart(sent)) {
            return;
        }
        for (int slot = byOrder.after(sent.slot), next; slot != HashChains.NONE; slot = next) {
            next = byOrder.after(slot);
            Submission earlier = table.inSlot(slot);
            // Two submissions of one ID are one action.
            if (earlier.orderHash == sent.orderHash && earlier.hash != sent.hash) {
                overtake(earlier);
            }
        }
        for (int i = 0; i < sweeps.size(); i++) {
            sweeps.get(i).overtaken |= wouldOvertake(sent, sweeps.get(i));
        }
    }

    void onSent(Sweep sent) {
        for (Submission open = table.oldest(); open != null && open.serial < sent.serial; open = open.newer) {
            if (takesPart(open) && covers(sent.cancel, open.action)) {
                overtake(open);
            }
        }
    }

    private void overtake(Submission submission) {
        byOrder.remove(submission.slot);
        submission.overtaken = true;
    }

    /** A mass cancel covers an older order however that has been changed, so only a new one counts. */
    private boolean wouldOvertake(Submission submission, Sweep sweep) {
        return submission.action.kind == ActionKind.NEW
                && submission.serial > sweep.serial
                && covers(sweep.cancel, submission.action);
    }

    private boolean covers(MassCancel cancel, Action action) {
        return (cancel.instrument() == 0 || cancel.instrument() == action.instrument)
                && switch (cancel.scope()) {
                    case ACCOUNT -> cancel.target() == action.account;
                    case SESSION -> cancel.target() == session;
                    case FIRM -> true;
                    case QUOTES -> cancel.target() == action.account && action.isQuote();
                };
    }

    private static boolean takesPart(Submission submission) {
        return submission.action.kind != ActionKind.CANCEL && !submission.overtaken;
    }
}
