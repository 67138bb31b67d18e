package halyard.gateway.reports;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads what some sessions' next reports will need, before any is sent. In a crowd each report's way to its socket is a chain of
 * cache misses. Here all take each step of that chain together, so their misses overlap. It changes nothing.
 */
final class Lookahead {
    static final int MOST_SESSIONS = 128;

    private final @Nullable Reader[] readers = new Reader[MOST_SESSIONS];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    void warm(Audience audience, int[] sessions, int sessionCount) {
        int count = 0;
        for (int i = 0; i < sessionCount; i++) {
            readers[count] = audience.reportsOf(sessions[i]);
            count += readers[count] == null ? 0 : 1;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += reader(i).reportNumber + reader(i).client.backlog();
        }
        for (int i = 0; i < count; i++) {
            sum += reader(i).client.warm();
            readers[i] = null;
        }
        loaded = sum;
    }

    private Reader reader(int index) {
        return Objects.requireNonNull(readers[index]);
    }
}
