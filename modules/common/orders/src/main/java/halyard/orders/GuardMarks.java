package halyard.orders;

/**
 * The positions that a session's requests for cancel-on-disconnect are judged by. Each is 0 until there is one.
 *
 * @param decided where its guard was last set by a request, released, or run out over tied orders, since its generation rose. Level 8
 *     kept only the last of these, and level 7 a date.
 * @param holdersOrder of the last {@linkplain Action#ties untied} order that a holder sent
 * @param sharersOrder likewise, of a sharer
 */
public record GuardMarks(long decided, long holdersOrder, long sharersOrder) {
    public static final GuardMarks NONE = new GuardMarks(0, 0, 0);

    /** Whether the request came after each untied order. */
    public boolean areSeenBy(GuardDecision request) {
        return sharersOrder <= request.asked() && (request.isOfHolder() || holdersOrder <= request.asked());
    }

    /** Whether no untied order has come since the guard covered them. */
    public boolean areCoveredBy(GuardScope scope) {
        return scope.coveredAt() > Math.max(holdersOrder, sharersOrder);
    }
}
