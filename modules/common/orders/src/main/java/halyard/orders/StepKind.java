package halyard.orders;

/**
 * What made a step: one order's result, with its fills and cuts, under a sequence number of its own. The venue's own steps are told as
 * actions without a client ID, which name their order. The order of the constants is stored.
 */
public enum StepKind {
    /** A client's new, cancel, reduce or replace. */
    ACTION,
    /** The first of a quote's two steps. */
    BID,
    /** The second. Both have the quote as their action. */
    OFFER,
    /** A cancel, with a {@link CancelCause}. */
    CANCEL,
    /** A trade has reached a stop. It is told as a replace with the order's own limit and total. */
    TRIGGER,
    /** A buy takes from the sells at an auction's price. It is told like a trigger. */
    UNCROSS
}
