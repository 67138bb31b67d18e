package halyard.events;

import halyard.orders.Action;

/** The kinds of event. */
public enum EventKind {
    /** A new primary's first entry. No action of an earlier epoch follows it. */
    EPOCH_START,
    /** An action and its result. Its {@code fillCount} fills follow, in the same group. */
    ACTION,
    FILL,
    /** A control that cancelled no order. It is a group by itself, and has no sequence number. */
    CONTROL;

    // An action's own first byte is its tag.
    static final int EPOCH_START_TAG = Action.FIRST_OTHER_TAG;
    static final int FILL_TAG = Action.FIRST_OTHER_TAG + 1;
    static final int LAST_FILL_TAG = Action.FIRST_OTHER_TAG + 2;
    static final int VENUE_CANCEL_TAG = Action.FIRST_OTHER_TAG + 3;
    /** Only in an excerpt: a count of groups that were left out. */
    static final int SKIP_TAG = Action.FIRST_OTHER_TAG + 4;
    /** An epoch's start, and then {@link EventReader#positionsInDoubt}. */
    static final int DOUBTING_START_TAG = Action.FIRST_OTHER_TAG + 5;
}
