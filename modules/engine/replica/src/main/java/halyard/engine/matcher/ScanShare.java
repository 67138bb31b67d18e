package halyard.engine.matcher;

import halyard.book.resting.OrderView;

/**
 * Bounds the share of the matcher's time that some views spend on orders that they don't want. An occasional scan runs at
 * full speed, and one that wastes nothing never waits.
 */
final class ScanShare {
    private static final int ONE_PART_IN = 5;
    private static final long BURST_NS = 1_000_000_000;
    private static final long REST_NS = 200_000;

    /** After a slice it waits until all waste so far is paid for, so scans take turns whoever is asked first. */
    final class Scan {
        private final OrderView view;
        private final boolean isPaced;
        private long dueNs = Long.MIN_VALUE;

        private Scan(OrderView view, boolean isPaced) {
            this.view = view;
            this.isPaced = isPaced;
        }

        boolean isDue(long nowNs) {
            return nowNs >= dueNs;
        }

        /** Does {@link OrderView#advance}, and charges for it. */
        boolean advance(int orders, long nowNs) {
            long before = view.wastedNs();
            boolean ended = view.advance(orders);
            if (isPaced && view.wastedNs() > before) {
                wholeNs = Math.max(wholeNs, nowNs) + ONE_PART_IN * (view.wastedNs() - before);
                dueNs = wholeNs - BURST_NS;
            }
            return ended;
        }

        void close() {
            view.close();
        }
    }

    /** When the allowance would be whole again. */
    private long wholeNs = Long.MIN_VALUE;

    Scan pace(OrderView view) {
        return new Scan(view, true);
    }

    /** One that neither waits nor is charged. */
    Scan exempt(OrderView view) {
        return new Scan(view, false);
    }

    boolean isSpent(long nowNs) {
        return wholeNs > nowNs + BURST_NS;
    }

    /** When to ask again whether a scan is due. */
    long deadline(long nowNs) {
        return isSpent(nowNs) ? nowNs + REST_NS : Long.MAX_VALUE;
    }
}
