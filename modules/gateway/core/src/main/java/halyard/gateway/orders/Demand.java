package halyard.gateway.orders;

import halyard.gateway.base.AwakeClock;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Who has lately asked much of a {@link Backlog}, against all that the shard has taken from this gateway. Unlike a line's length or an order's wait,
 * that doesn't change when credit comes in fits and starts.
 */
final class Demand {
    private static final long PERIOD_NS = 100_000_000;
    /** The modest together then ask for at most half of what is served, so their lines stay short. */
    private static final int SLACK = 2;

    /** One session's part. */
    final class Source {
        private final Firm firm;
        private final Count asked = new Count();

        private Source(Firm firm) {
            this.firm = firm;
        }

        void onAsked() {
            if (asked.add()) {
                firm.sessions.add();
            }
            if (firm.asked.add()) {
                activeFirms.add();
            }
        }

        /** Whether it asks for well under an equal share: of the firms, or else of its firm's sessions within that. */
        boolean isModest() {
            long ofAll = Math.min(firm.asked.sum(), asked.sum() * firm.sessions.most()) * activeFirms.most();
            return SLACK * ofAll < served.sum();
        }
    }

    private final class Firm {
        final Count asked = new Count();
        final Count sessions = new Count();
    }

    /** Of this period and the last. */
    private final class Count {
        private long period;
        private long current;
        private long previous;

        /** Returns whether it was the first of this period. */
        boolean add() {
            turn();
            return ++current == 1;
        }

        long sum() {
            turn();
            return current + previous;
        }

        long most() {
            turn();
            return Math.max(current, previous);
        }

        private void turn() {
            long now = clock.nowNs() / PERIOD_NS;
            if (now != period) {
                previous = now == period + 1 ? current : 0;
                current = 0;
                period = now;
            }
        }
    }

    private final AwakeClock clock;
    private final Int2ObjectHashMap<Firm> firms = new Int2ObjectHashMap<>();
    private final Count activeFirms = new Count();
    private final Count served = new Count();

    Demand(AwakeClock clock) {
        this.clock = clock;
    }

    Source newSource(int firm) {
        return new Source(firms.computeIfAbsent(firm, (int absent) -> new Firm()));
    }

    void onServed(long attempts) {
        served.turn();
        served.current += attempts;
    }
}
