package halyard.flow;

/** Well-formed rows in time order, for one thread. */
public interface FlowSource extends AutoCloseable {
    /** Fills in the next row, or returns false at the end. It leaves the action's session and reservation alone. */
    boolean next(FlowRow row);

    @Override
    default void close() {}
}
