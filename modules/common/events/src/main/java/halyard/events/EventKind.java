package halyard.events;

import halyard.orders.Action;

/** The kinds of event. */
public enum EventKind {
    /** A new primary's first entry. No action of an earlier epoch follows it. */
    EPOCH_START,
    /** A step: an action and its result. Its fills and cuts follow, in the same group. */
    ACTION,
    FILL,
    /** A control that cancelled no order, or a notice. It has no sequence number. */
    CONTROL,
    CUT,
    /** A trade is undone. It takes a sequence number. */
    BUST;

    // An action's own first byte is its tag.
    static final int EPOCH_START_TAG = Action.FIRST_OTHER_TAG;
    static final int FILL_TAG = Action.FIRST_OTHER_TAG + 1;
    static final int LAST_FILL_TAG = Action.FIRST_OTHER_TAG + 2;
    static final int VENUE_CANCEL_TAG = Action.FIRST_OTHER_TAG + 3;
    /** Only in an excerpt: a count of groups that were left out. After a count of 0 come a count of fills and their quantity. */
    static final int SKIP_TAG = Action.FIRST_OTHER_TAG + 4;
    /** An epoch's start, and then {@link EventReader#positionsInDoubt}. */
    static final int DOUBTING_START_TAG = Action.FIRST_OTHER_TAG + 5;

    /** Follows an event, in its block, that would otherwise end its group. */
    static final int MORE_TAG = Action.FIRST_OTHER_TAG + 6;

    /** The same between a quote's two steps, which are one answer. */
    static final int MORE_OF_ANSWER_TAG = Action.FIRST_OTHER_TAG + 7;

    /** A step of another kind than an action's first or a cancel. */
    static final int STEP_TAG = Action.FIRST_OTHER_TAG + 8;

    static final int CUT_TAG = Action.FIRST_OTHER_TAG + 9;
    static final int LAST_CUT_TAG = Action.FIRST_OTHER_TAG + 10;
    static final int BUST_TAG = Action.FIRST_OTHER_TAG + 11;
    /** A bust, and then its replacer's report number and its orders. */
    static final int DESCRIBED_BUST_TAG = Action.FIRST_OTHER_TAG + 12;
}
