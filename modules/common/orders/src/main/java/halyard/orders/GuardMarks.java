package halyard.orders;

/**
 * The positions that a session's requests for cancel-on-disconnect are judged by. Each is 0 until there is one.
 *
 * @param decided where its guard was last set by a request, released, or run out over tied orders. A new generation clears
 *     it, unless it is {@link #lasting}. Level 8 kept only the last of these, and level 7 a date.
 * @param holdersOrder of the last {@linkplain Action#ties untied} order that a holder sent
 * @param sharersOrder likewise, of a sharer
 */
public record GuardMarks(long decided, long holdersOrder, long sharersOrder) {
    public static final GuardMarks NONE = new GuardMarks(0, 0, 0);

    private static final long LASTING = 1L << 62;

    /** The mark of what no holder decided: a sharer's request or release, or a guard's running out. A generation has no order with it. */
    public static long lasting(long position) {
        return position | LASTING;
    }

    public static boolean isLasting(long mark) {
        return (mark & LASTING) != 0;
    }

    public static long positionOf(long mark) {
        return mark & ~LASTING;
    }

    public static long ofRequest(GuardDecision request, long position) {
        return request.isOfHolder() ? position : lasting(position);
    }

    public static long ofRelease(Action order, long position) {
        return order.isShared ? lasting(position) : position;
    }

    public static long ofDisconnect(int featureLevel, long position) {
        return featureLevel >= FeatureLevel.SEEN_GUARDS ? lasting(position) : position;
    }

    /** Whether the request came after each untied order. */
    public boolean areSeenBy(GuardDecision request) {
        return sharersOrder <= request.asked() && (request.isOfHolder() || holdersOrder <= request.asked());
    }

    /** Whether no untied order has come since the guard covered them. */
    public boolean areCoveredBy(GuardScope scope) {
        return scope.coveredAt() > Math.max(holdersOrder, sharersOrder);
    }
}
