package halyard.engine.sequencer;

import halyard.engine.Replies;
import java.util.ArrayList;
import java.util.List;

/**
 * The replica's half of flow control. A gateway may have only so many attempts that the replica has not released, so
 * what the replica can't take yet waits there. An attempt is released once it has been matched. Cancels and reduces
 * are counted apart and released first, and within each kind the gateways take turns.
 *
 * <p>One that the matcher must look up is released once the matcher has seen it. Meanwhile it counts against its own link and kind
 * alone, or a flood of them would use up everybody's credit.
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

    /** One link's counts. */
    final class Account {
        private final Replies replies;
        private final Balance[] byKind = {new Balance(), new Balance()};
        private boolean changed;
        private boolean isListed;

        private Account(Replies replies) {
            this.replies = replies;
        }

        Balance take(boolean urgent) {
            Balance balance = byKind[urgent ? URGENT : ORDERS];
            balance.owe(1);
            if (!isListed) { // Most links never carry an attempt.
                isListed = true;
                accounts.add(this);
            }
            return balance;
        }

        void close() {
            for (Balance balance : byKind) {
                balance.owe(-balance.owed);
                balance.isClosed = true;
            }
            accounts.remove(this);
        }
    }

    /** One link's attempts of one kind. */
    final class Balance {
        private long owed;
        private long released;
        private boolean isClosed;

        /** Keeps one attempt's credit back until {@link #onSeen}. Returns false if all has been released already. */
        boolean awaitMatcher() {
            boolean isKept = owed > 0;
            owe(isKept ? -1 : 0);
            return isKept;
        }

        void onSeen() {
            owe(isClosed ? 0 : 1);
        }

        private void owe(long change) {
            owed += change;
            owedToAll += change;
            mayOweAStep |= owed >= step;
        }
    }

    private final int step;
    private final List<Account> accounts = new ArrayList<>();
    private final int[] turns = new int[2];
    private long owedToAll;
    private boolean mayOweAStep;
    private int urgentInARow;

    /** Credit goes back {@code step} attempts at a time. */
    public Credits(int step) {
        this.step = step;
    }

    Account open(Replies replies) {
        return new Account(replies);
    }

    /** The sequenced attempts that a replica must still hold against its gateways. */
    static long backlog(UnmatchedBatches batches, long nowNs) {
        long ahead = Math.min(batches.attemptsNotFinal(), batches.finalityWaitNs(nowNs) / NS_TO_RELEASE_AHEAD);
        return batches.attempts() - ahead;
    }

    public boolean mayOweAStep() {
        return mayOweAStep;
    }

    /** Releases all but a backlog. Less than a step goes only {@code withRemainders}, to spare messages. */
    public void release(long backlog, boolean withRemainders) {
        int least = withRemainders ? 1 : step;
        boolean any = false;
        while ((mayOweAStep || withRemainders) && owedToAll - backlog >= least) {
            if (!releaseOneStep(least, Math.min(step, owedToAll - backlog))) {
                mayOweAStep = false;
                break;
            }
            any = true;
        }
        for (int i = 0; any && i < accounts.size(); i++) {
            Account account = accounts.get(i);
            if (account.changed) {
                account.changed = false;
                account.replies.credit(account.byKind[ORDERS].released, account.byKind[URGENT].released);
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
            Balance balance = account.byKind[kind];
            if (balance.owed >= least) {
                long count = Math.min(most, balance.owed);
                balance.released += count;
                balance.owe(-count);
                account.changed = true;
                return true;
            }
        }
        return false;
    }
}
