package halyard.engine.sequencer;

import halyard.engine.Replies;
import java.util.ArrayList;
import java.util.List;

/**
 * The replica's half of flow control. A gateway may have only so many attempts that the replica has not released, so
 * what the replica can't take yet waits there. An attempt is released once it has been matched or looked up. Cancels
 * and reduces are counted apart and released first, and within each kind the gateways take turns.
 */
public final class Credits {
    /**
     * Attempts that only wait for a second disk are no backlog, so they are released at this pace meanwhile. It is
     * about what a matcher can take when they all become final.
     */
    private static final long NS_TO_RELEASE_AHEAD = 500;
    /** So that a flood of cancels leaves new orders an eighth. */
    private static final int URGENT_STEPS_IN_A_ROW = 7;

    private static final int ORDERS = 0;
    private static final int URGENT = 1;

    /** One link's counts, by kind. */
    final class Account {
        private final Replies replies;
        private final long[] taken = new long[2];
        private final long[] released = new long[2];
        private boolean changed;
        private boolean isListed;

        private Account(Replies replies) {
            this.replies = replies;
        }

        void take(boolean urgent) {
            int kind = urgent ? URGENT : ORDERS;
            taken[kind]++;
            owed++;
            mayOweAStep |= owed(kind) >= step;
            if (!isListed) { // Most links never carry an attempt.
                isListed = true;
                accounts.add(this);
            }
        }

        void close() {
            owed -= owed(ORDERS) + owed(URGENT);
            accounts.remove(this);
        }

        private long owed(int kind) {
            return taken[kind] - released[kind];
        }
    }

    private final int step;
    private final List<Account> accounts = new ArrayList<>();
    private final int[] turns = new int[2];
    private long owed;
    private boolean mayOweAStep;
    private int urgentInARow;

    /** Credit goes back {@code step} attempts at a time. */
    public Credits(int step) {
        this.step = step;
    }

    Account open(Replies replies) {
        return new Account(replies);
    }

    /** The attempts that a replica must still hold against its gateways. */
    static long backlog(UnmatchedBatches batches, long lookupsUnseen, long nowNs) {
        long ahead = Math.min(batches.attemptsNotFinal(), batches.finalityWaitNs(nowNs) / NS_TO_RELEASE_AHEAD);
        return batches.attempts() - ahead + lookupsUnseen;
    }

    public boolean mayOweAStep() {
        return mayOweAStep;
    }

    /** Releases all but a backlog. Less than a step goes only {@code withRemainders}, to spare messages. */
    public void release(long backlog, boolean withRemainders) {
        int least = withRemainders ? 1 : step;
        boolean any = false;
        while ((mayOweAStep || withRemainders) && owed - backlog >= least) {
            if (!releaseOneStep(least, Math.min(step, owed - backlog))) {
                mayOweAStep = false;
                break;
            }
            any = true;
        }
        for (int i = 0; any && i < accounts.size(); i++) {
            Account account = accounts.get(i);
            if (account.changed) {
                account.changed = false;
                account.replies.credit(account.released[ORDERS], account.released[URGENT]);
            }
        }
    }

    private boolean releaseOneStep(int least, long most) {
        if (urgentInARow < URGENT_STEPS_IN_A_ROW && releaseToNext(URGENT, least, most)) {
            urgentInARow++;
            return true;
        }
        urgentInARow = 0;
        return releaseToNext(ORDERS, least, most) || releaseToNext(URGENT, least, most);
    }

    private boolean releaseToNext(int kind, int least, long most) {
        for (int tried = 0; tried < accounts.size(); tried++) {
            turns[kind] = (turns[kind] + 1) % accounts.size();
            Account account = accounts.get(turns[kind]);
            if (account.owed(kind) >= least) {
                long count = Math.min(most, account.owed(kind));
                account.released[kind] += count;
                account.changed = true;
                owed -= count;
                return true;
            }
        }
        return false;
    }
}
