package halyard.gateway.uplink;

import halyard.orders.MalformedDataException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One link's credit of one kind, for all workers. Any of them may take all of it, until one finds none. Those that wait then
 * get equal parts of what comes back, in turn. Safe from any thread, and it takes a lock only while it is short.
 */
final class CreditPool {
    /** A worker that stalls with a grant unused keeps only this part of the window from the others. */
    private static final int GRANT_PARTS = 4;
    /** A worker takes this part at once, so that not every attempt touches memory that threads share. */
    private static final int HANDFUL_PARTS = 128;

    final int handful;

    private final int maxGrant;
    private final AtomicLong free;
    private final ArrayDeque<CreditAccount> waiting = new ArrayDeque<>();
    private volatile boolean isShort;
    /** For the uplink's thread. */
    private long released;

    CreditPool(int window) {
        free = new AtomicLong(window);
        handful = Math.max(1, window / HANDFUL_PARTS);
        maxGrant = Math.max(1, window / GRANT_PARTS);
    }

    /** The replica has released so many attempts in all. */
    void onReleased(long total) {
        if (total < released || total - released > Integer.MAX_VALUE) {
            throw new MalformedDataException("it released attempts that it was not sent");
        }
        add(total - released);
        released = total;
    }

    /** Takes up to so much, unless others wait. */
    int take(int wanted) {
        while (true) {
            long before = free.get();
            if (before <= 0 || isShort) {
                return 0;
            }
            int taken = (int) Math.min(before, wanted);
            if (free.compareAndSet(before, before - taken)) {
                return taken;
            }
        }
    }

    /** It is negative for what had to go without credit. */
    void add(long credit) {
        if (credit != 0 && free.addAndGet(credit) > 0 && isShort) {
            grant();
        }
    }

    synchronized void await(CreditAccount account) {
        waiting.add(account);
        isShort = true;
        grant();
    }

    synchronized void stopWaiting(CreditAccount account) {
        waiting.remove(account);
        isShort = !waiting.isEmpty();
    }

    private synchronized void grant() {
        while (!waiting.isEmpty() && free.get() > 0) {
            long before = free.get();
            int part = (int) Math.min(maxGrant, (before + waiting.size() - 1) / waiting.size());
            if (part > 0 && free.compareAndSet(before, before - part)) {
                CreditAccount next = waiting.remove();
                isShort = !waiting.isEmpty();
                next.onGranted(part);
            }
        }
    }
}
