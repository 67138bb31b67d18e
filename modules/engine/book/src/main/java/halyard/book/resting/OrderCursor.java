package halyard.book.resting;

/** A tour of some resting orders, which stays valid while they change. */
interface OrderCursor {
    /** How many orders lay on the tour when it began. */
    int orderCount();

    /** The next record to visit, or {@link halyard.book.memory.Slab#NONE} at the end. It may be free, or newer than the tour. */
    int current();

    void step();

    /** Whether the tour has yet to visit this queued order, where it now is. */
    boolean isAhead(int order);

    /** Roughly what a step takes in large books. */
    int stepNs();
}
