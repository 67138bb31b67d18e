package halyard.gateway.reports;

import halyard.gateway.base.Context;
import java.util.ArrayDeque;

/**
 * Times the held answers to logons and subscriptions. One that starts from now waits until each shard has given a fresh
 * position, since a position that came after the answer could cover what was done after it.
 */
public final class HeldStarts {

    /** Enough for West. */
    private static final long PATIENCE_NS = 200_000_000;

    /** Enough for a takeover, and well within the time that a client gives its logon. */
    private static final long LIMIT_NS = 1_000_000_000;

    /** Each call comes once for each hold, even if that has ended. */
    public interface Hold {
        /** Whatever the answer can do without is waited for no longer. */
        void onPatienceEnded();

        /** Whatever it still lacks makes it a refusal. */
        void onLimit();
    }

    private record Held(Hold hold, long sinceNs) {}

    private final Context context;
    private final ArrayDeque<Held> patient = new ArrayDeque<>();
    private final ArrayDeque<Held> overdue = new ArrayDeque<>();
    private final ArrayDeque<Runnable> ready = new ArrayDeque<>();

    public HeldStarts(Context context) {
        this.context = context;
    }

    public void add(Hold hold) {
        patient.add(new Held(hold, context.clock().nowNs()));
    }

    /** Runs it in the next turn, outside any scan. */
    public void soon(Runnable step) {
        ready.add(step);
        context.loop().wake();
    }

    public void work() {
        while (!ready.isEmpty()) {
            ready.remove().run();
        }
        while (isOldestPast(patient, PATIENCE_NS)) {
            Held held = patient.remove();
            overdue.add(held);
            held.hold.onPatienceEnded();
        }
        while (isOldestPast(overdue, LIMIT_NS)) {
            overdue.remove().hold.onLimit();
        }
    }

    private boolean isOldestPast(ArrayDeque<Held> byAge, long limitNs) {
        return !byAge.isEmpty() && context.clock().since(byAge.element().sinceNs) > limitNs;
    }
}
