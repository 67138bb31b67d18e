package halyard.engine.matcher;

import halyard.book.Books;
import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.OpenOrder;
import halyard.orders.SessionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** On the primary: one look through the books for some sweeps, and the entries that carry them out. */
final class SweepRound {
    /** In place of a firm: the round of several firms' small protective sweeps. */
    static final int SHARED = -1;

    /** The scan rests while it is this far ahead of the journal. */
    private static final int MAX_FOUND = 1024;

    /** 0 for the end of a day and delistings, which cover every firm's orders. */
    final int firm;

    private final Books books;
    private final ScanShare.Scan view;
    private final ArrayDeque<SweepPart> unended;
    private final ArrayDeque<Control.CancelOrder> found = new ArrayDeque<>();
    private final Int2ObjectHashMap<List<Sweep>> byAccount = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<Sweep>> bySession = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<Sweep>> byFirm = new Int2ObjectHashMap<>();
    private boolean scanned;

    SweepRound(int firm, List<SweepPart> parts, Books books, ScanShare share) {
        this.firm = firm;
        this.books = books;
        unended = new ArrayDeque<>(parts);
        for (SweepPart part : parts) {
            var table = switch (part.sweep().request.scope()) {
                case ACCOUNT, QUOTES -> byAccount;
                case SESSION -> bySession;
                case FIRM -> byFirm;
            };
            table.computeIfAbsent(part.owner(), (int owner) -> new ArrayList<>())
                    .add(part.sweep());
        }
        List<Sweep> sweeps = parts.stream().map(SweepPart::sweep).toList();
        int[] instruments =
                sweeps.stream().mapToInt(sweep -> sweep.request.instrument()).toArray();
        boolean everywhere = Arrays.stream(instruments).anyMatch(instrument -> instrument == 0);
        int[] scope = everywhere ? new int[0] : instruments;
        OrderFilter ofAll = sweeps.stream().allMatch(sweep -> sweep.cause == CancelCause.END_OF_DAY)
                ? OrderFilter.DAY_ORDERS
                : new OrderFilter(1, Integer.MAX_VALUE, scope);
        OrderFilter filter = byFirm.containsKey(0)
                ? ofAll
                : new OrderFilter(byAccount.keySet(), bySession.keySet(), byFirm.keySet(), scope);
        OrderView orders = books.view(filter, this::onOrder);
        view = sweeps.stream().anyMatch(Sweep::isProtective) ? share.exempt(orders) : share.pace(orders);
    }

    /** False once it has ended, and while it waits for the journal. */
    boolean isScanning() {
        return !scanned && found.size() < MAX_FOUND;
    }

    /** Returns whether there was anything to do. */
    boolean scan(int orders, long nowNs) {
        if (!isScanning() || !view.isDue(nowNs)) {
            return false;
        }
        scanned = view.advance(orders, nowNs);
        return true;
    }

    boolean hasEntry() {
        return !found.isEmpty() || (scanned && !unended.isEmpty());
    }

    /** The next entry for the journal, or null if this step needs none. The ends come after every cancel. */
    @Nullable
    Control takeEntry() {
        Control.CancelOrder cancel = found.poll();
        if (cancel == null) {
            SweepPart part = unended.removeFirst();
            return part.unfinished().decrementAndGet() == 0 ? new Control.EndSweep(part.sweep().id) : null;
        }
        return books.hasOrderOrQuote(cancel.account(), cancel.instrument(), cancel.id()) ? cancel : null;
    }

    boolean isDone() {
        return unended.isEmpty();
    }

    void close() {
        view.close();
    }

    /** An order that several sweeps cover counts for the earliest. */
    private void onOrder(OpenOrder order) {
        long sweep = Math.min(
                earliest(byAccount.get(order.account), order),
                Math.min(
                        earliest(bySession.get(order.session), order),
                        earliest(byFirm.get(firm == 0 ? 0 : SessionKey.firm(order.session)), order)));
        if (sweep != Long.MAX_VALUE) {
            found.add(new Control.CancelOrder(sweep, order.account, order.instrument, order.clientId.copy()));
        }
    }

    private long earliest(@Nullable List<Sweep> sweeps, OpenOrder order) {
        for (int i = 0; sweeps != null && i < sweeps.size(); i++) {
            if (sweeps.get(i).covers(order, books.rules())) {
                return sweeps.get(i).id;
            }
        }
        return Long.MAX_VALUE;
    }
}
