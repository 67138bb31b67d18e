package halyard.web.socket;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Actions that spent much of their 2 seconds waiting for a logon or in the socket, so that the core's own limit comes too late. They go
 * by numbers of our own, since a client's need not be unique and each must get only one answer.
 */
final class LateActions {
    /** A shorter wait and the core's own 1.5 s stay under the promised 2. */
    static final long WAIT_NS = 350_000_000;

    /** It is checked every 100 ms. */
    private static final long ANSWER_LIMIT_NS = 1_650_000_000;

    private record Late(long request, long sinceNs) {}

    private final Map<Long, Late> byNumber = new HashMap<>();
    private long nextNumber = Long.MIN_VALUE;

    static boolean owns(long number) {
        return number < Long.MIN_VALUE / 2;
    }

    long add(long request, long sinceNs) {
        byNumber.put(nextNumber, new Late(request, sinceNs));
        return nextNumber++;
    }

    /** The client's number for one that is being answered, or null if it has been already. */
    @Nullable
    Long take(long number) {
        Late late = byNumber.remove(number);
        return late == null ? null : late.request;
    }

    void forEachOverdue(long nowNs, LongConsumer answer) {
        if (!byNumber.isEmpty()) {
            List<Long> overdue = byNumber.entrySet().stream()
                    .filter(late -> nowNs - late.getValue().sinceNs > ANSWER_LIMIT_NS)
                    .map(Map.Entry::getKey)
                    .toList();
            overdue.forEach(answer::accept);
        }
    }
}
