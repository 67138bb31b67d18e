package halyard.book.resting;

import halyard.book.markets.TermsTable;
import halyard.book.records.Order;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Tells each {@link Survey} of the changes on its side of its book. Most shards never have one. */
public final class Surveys {
    private final Int2ObjectHashMap<Survey> bySide = new Int2ObjectHashMap<>();
    private final HeapLinks links = new HeapLinks();

    private final TermsTable terms;

    Surveys(TermsTable terms) {
        this.terms = terms;
    }

    /** The survey of the side that the order at this place is on. */
    @Nullable
    public Survey of(long at) {
        return bySide.get(key(at));
    }

    /** {@code first} is the order that trades first on the side, of which {@code walked} were just looked at in vain. */
    public void begin(RestingOrders resting, int first, int walked) {
        bySide.put(key(resting.table().at(first)), new Survey(resting, links, first, walked));
    }

    void afterEnqueue(int order, long at) {
        Survey survey = bySide.isEmpty() ? null : upkeep(at);
        if (survey != null) {
            survey.afterEnqueue(order);
        }
    }

    void beforeResize(int order, long at, long open, long reserve) {
        Survey survey = bySide.isEmpty() ? null : upkeep(at);
        if (survey != null) {
            survey.beforeResize(order, open, reserve);
        }
    }

    void beforeWithdrawal(int order, long at) {
        Survey survey = bySide.isEmpty() ? null : upkeep(at);
        if (survey != null) {
            survey.beforeWithdrawal(order);
        }
    }

    private @Nullable Survey upkeep(long at) {
        Survey survey = of(at);
        if (survey == null || survey.isWorthAnotherChange()) {
            return survey;
        }
        bySide.remove(key(at));
        return null;
    }

    /** Parked stops are on no side that has a survey. */
    private int key(long at) {
        return terms.isParked(at)
                ? 0
                : 2 * Order.instrument(at) + Order.side(at).ordinal();
    }
}
