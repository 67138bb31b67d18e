package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Caller;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Times each session's tick, which brings its heartbeat. One that goes alone costs a system call, so it waits for an ack to
 * go with for as long as acks keep the connection audible.
 */
public final class SessionTicks {
    public static final long INTERVAL_NS = 100_000_000;

    /** A client that polls does so at least once a second. */
    private static final long POLLED_INTERVAL_NS = 1_500_000_000;

    private static final long SLOT_NS = 2_000_000;
    private static final int SLOTS = 1024;

    /** Acks must not wait behind thousands of heartbeats. Only overdue ones go past this. */
    private static final int TICKS_PER_TURN = 16;

    private static final long OVERDUE_NS = INTERVAL_NS / 4;

    private final AwakeClock clock;
    private final List<ArrayDeque<Timer>> wheel =
            Stream.generate(ArrayDeque<Timer>::new).limit(SLOTS).toList();
    private final ArrayDeque<Timer> withThisTurn = new ArrayDeque<>();
    private long nextSlot;

    SessionTicks(AwakeClock clock) {
        this.clock = clock;
    }

    /** Returns whether more are due. */
    boolean work() {
        for (Timer timer; (timer = withThisTurn.poll()) != null; ) {
            timer.isWithThisTurn = false;
            timer.tick();
        }
        long nowNs = clock.busyNs();
        for (int ticked = 0; nextSlot * SLOT_NS <= nowNs; nextSlot++) {
            ArrayDeque<Timer> due = wheel.get((int) (nextSlot % SLOTS));
            while (!due.isEmpty()) {
                if (ticked >= TICKS_PER_TURN && nowNs - nextSlot * SLOT_NS < OVERDUE_NS) {
                    return true;
                }
                ticked += due.remove().onSlot() ? 1 : 0;
            }
        }
        return false;
    }

    Timer start(Caller caller, Runnable onTick) {
        var timer = new Timer(caller, onTick);
        timer.schedule();
        return timer;
    }

    /** One session's. Putting its tick off only changes a field: the wheel finds that out when the old time comes. */
    public final class Timer {
        private final Caller caller;
        private final Runnable onTick;
        private long dueNs = clock.busyNs() + INTERVAL_NS;
        private long slot;
        private boolean isPolled;
        private boolean isWithThisTurn;

        private Timer(Caller caller, Runnable onTick) {
            this.caller = caller;
            this.onTick = onTick;
        }

        /** The client gets a frame in this turn. */
        public void onOutput() {
            if (!isPolled) {
                dueNs = clock.busyNs() + INTERVAL_NS;
                if (clock.busyNs() - caller.tickedNs >= INTERVAL_NS) {
                    tickWithThisTurn();
                }
            }
        }

        /** Any frame of the client's. A poll is answered by one tick, and stops the others until a frame that isn't one. */
        public void onInput(boolean isPoll) {
            if (isPoll) {
                tickWithThisTurn();
            } else if (isPolled) {
                dueNs = clock.busyNs() + INTERVAL_NS;
                schedule();
            }
            isPolled = isPoll;
        }

        /** For a client that has no heartbeats of the venue's. Call it in a tick: the next comes after this long, or after {@link #wake}. */
        public void restFor(long restNs) {
            dueNs = Math.max(dueNs, caller.tickedNs + restNs);
        }

        public void wake() {
            if (dueNs > clock.busyNs() + INTERVAL_NS) {
                dueNs = clock.busyNs() + INTERVAL_NS;
                schedule();
            }
        }

        private void tickWithThisTurn() {
            if (!isWithThisTurn) {
                isWithThisTurn = true;
                withThisTurn.add(this);
            }
        }

        private boolean onSlot() {
            if (slot != nextSlot || !caller.isOpen()) {
                return false;
            }
            dueNs = Math.max(dueNs, caller.answeredNs + INTERVAL_NS);
            boolean isDue = dueNs - clock.busyNs() < SLOT_NS;
            if (isDue) {
                tick();
            }
            schedule();
            return isDue;
        }

        private void tick() {
            caller.tickedNs = clock.busyNs();
            dueNs = caller.tickedNs + (isPolled ? POLLED_INTERVAL_NS : INTERVAL_NS);
            if (caller.isOpen()) {
                onTick.run();
            }
        }

        private void schedule() {
            long wanted = Math.max(nextSlot + 1, Math.min(dueNs / SLOT_NS, nextSlot + SLOTS - 1));
            if (slot <= nextSlot || wanted < slot) {
                slot = wanted;
                wheel.get((int) (slot % SLOTS)).add(this);
            }
        }
    }
}
