package halyard.load.dialect;

import halyard.client.Cursors;
import halyard.orders.Action;
import java.util.List;

/** What a client says on one connection of a {@link Dialect}, once its logon has been accepted. */
public interface Conversation {
    /** The action is valid only during the call. */
    void submit(long request, Action action, boolean resubmission);

    /** Only a dialect with streams is asked. No instruments means all. */
    default void subscribe(long request, List<Integer> instruments, boolean snapshot, List<Cursors.Shard> cursors) {
        throw new UnsupportedOperationException("this interface has no public feed");
    }

    /** Follows a logon that deferred its start. Only a dialect with streams needs it. */
    default void startFrom(String firstLogon) {}

    /** Comes four times a second. */
    void ping();

    /** Comes after each batch of the calls above. */
    void flush();

    /** Unsent bytes. */
    int backlog();

    void close();
}
