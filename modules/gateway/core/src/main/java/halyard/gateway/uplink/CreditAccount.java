package halyard.gateway.uplink;

import java.util.concurrent.atomic.AtomicInteger;

/** What one worker has of a {@link CreditPool}. It holds none between turns. */
final class CreditAccount {
    private final CreditPool pool;
    private final Runnable wakeWorker;
    private final AtomicInteger granted = new AtomicInteger();
    private int held;
    private boolean hasLacked;
    private boolean isWaiting;

    CreditAccount(CreditPool pool, Runnable wakeWorker) {
        this.pool = pool;
        this.wakeWorker = wakeWorker;
    }

    /** How many of the wanted attempts may be sent now. */
    int obtain(int wanted) {
        if (held < wanted) {
            collectGrant();
        }
        if (held < wanted) {
            held += pool.take(Math.max(wanted - held, pool.handful));
            hasLacked |= held < wanted;
        }
        return Math.max(0, Math.min(held, wanted));
    }

    void spend() {
        held--;
    }

    /** An attempt that it was spent on will never leave. */
    void refund() {
        held++;
    }

    /** Ends a turn. If credit ran out in it, the worker is woken when it has some again. */
    void settle() {
        if (!hasLacked) {
            collectGrant();
        }
        boolean ranOut = hasLacked && held <= 0;
        pool.add(held);
        held = 0;
        hasLacked = false;
        if (ranOut && !isWaiting) {
            isWaiting = true;
            pool.await(this);
        }
    }

    void close() {
        pool.stopWaiting(this);
        hasLacked = false;
        settle();
    }

    /** From any thread. */
    void onGranted(int credit) {
        granted.set(credit);
        wakeWorker.run();
    }

    private void collectGrant() {
        if (isWaiting && granted.get() > 0) {
            isWaiting = false;
            held += granted.getAndSet(0);
        }
    }
}
