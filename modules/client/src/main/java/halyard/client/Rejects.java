package halyard.client;

import halyard.orders.RejectCause;
import org.agrona.collections.Long2ObjectHashMap;

/** Makes each kind of reject once, because an overloaded venue rejects at the rate of the order path. */
final class Rejects {
    private static final int MAX_KINDS = 4096;

    private final Long2ObjectHashMap<Failure> made = new Long2ObjectHashMap<>();

    Failure of(RejectCause cause, int retryAfterMs) {
        long key = (long) retryAfterMs << 8 | cause.ordinal();
        Failure failure = made.get(key);
        if (failure == null) {
            if (made.size() == MAX_KINDS) {
                made.clear();
            }
            failure = Failure.rejected(cause, retryAfterMs);
            made.put(key, failure);
        }
        return failure;
    }
}
