package halyard.check;

import halyard.orders.MassCancel;
import halyard.referencebook.RestingOrder;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Finds an owner's orders in one book without walking it. Each is held under its session, and under {@link #ANY}. */
final class Holdings {
    private static final long ANY = Long.MIN_VALUE;

    private record Holding(long session, int account, long orderId) {}

    private final NavigableSet<Holding> all = new TreeSet<>(Comparator.comparingLong(Holding::session)
            .thenComparingInt(Holding::account)
            .thenComparingLong(Holding::orderId));

    /** An order with nothing open leaves. */
    void put(RestingOrder order) {
        for (long session : new long[] {ANY, order.owner().session()}) {
            var holding = new Holding(session, order.owner().account(), order.id());
            if (order.open() > 0) {
                all.add(holding);
            } else {
                all.remove(holding);
            }
        }
    }

    List<Long> orderIdsOf(MassCancels.Asked asked) {
        MassCancel request = asked.request();
        long session = request.scope() == MassCancel.Scope.SESSION ? request.target() : ANY;
        boolean ofAccount = request.scope().targetsAnAccount();
        int first = ofAccount ? request.target() : asked.firstAccount();
        int last = ofAccount ? request.target() : Math.max(first, asked.lastAccount());
        return all
                .subSet(new Holding(session, first, Long.MIN_VALUE), new Holding(session, last, Long.MAX_VALUE))
                .stream()
                .map(Holding::orderId)
                .toList();
    }
}
