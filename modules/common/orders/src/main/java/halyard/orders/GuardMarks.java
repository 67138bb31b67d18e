package halyard.orders;

/**
 * The positions that a session's requests for cancel-on-disconnect are judged by. Each is 0 until there is one.
 *
 * @param decided where a holder last set or released its guard. A new generation clears it. Level 8 kept its last disconnect here,
 *     and level 7 a date.
 * @param lasting where a sharer last did, or the guard ran out over tied orders. A generation has no order with those.
 * @param holdersOrder of the last {@linkplain Action#ties untied} order that a holder sent
 * @param sharersOrder likewise, of a sharer
 */
public record GuardMarks(long decided, long lasting, long holdersOrder, long sharersOrder) {
    public static final GuardMarks NONE = new GuardMarks(0, 0, 0, 0);

    /** Which of the first two an entry moves. */
    public enum Kind {
        DECIDED,
        LASTING;

        public static Kind ofRequest(GuardDecision request) {
            return request.origin().hasSharer() ? LASTING : DECIDED;
        }

        public static Kind ofRelease(Action order) {
            return order.isShared ? LASTING : DECIDED;
        }

        public static Kind ofDisconnect(int featureLevel) {
            return featureLevel >= FeatureLevel.SEEN_GUARDS ? LASTING : DECIDED;
        }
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
