package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancel;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers a session's calls, and keeps the places of its mass cancels among them. Like a cancel, a mass cancel may fall
 * behind. But it is not sent again once a later order that it would cover has been sent, and no earlier action is sent behind it.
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

    private final int session;
    private final List<Sweep> sweeps = new ArrayList<>();
    private long lastSerial;
    private long latestSweepSent;

    Overtaking(int session) {
        this.session = session;
    }

    long nextSerial() {
        return ++lastSerial;
    }

    long lastSerial() {
        return lastSerial;
    }

    long latestSweepSent() {
        return latestSweepSent;
    }

    Sweep open(MassCancel cancel, Runnable sendIfDue) {
        var sweep = new Sweep(cancel, nextSerial(), sendIfDue);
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
    void beforeSending(Submission submission) {
        for (int i = 0; i < sweeps.size(); i++) {
            Sweep sweep = sweeps.get(i);
            if (sweep.delayed && !sweep.overtaken && sweep.serial < submission.serial) {
                sweep.sendIfDue.run();
            }
            sweep.overtaken |= wouldOvertake(submission, sweep);
        }
    }

    void onSent(Sweep sent) {
        latestSweepSent = Math.max(latestSweepSent, sent.serial);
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
}
