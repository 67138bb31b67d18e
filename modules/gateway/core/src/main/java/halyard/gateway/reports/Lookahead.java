package halyard.gateway.reports;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a block's reports will need, before any is sent. In a crowd each report's way to its socket is a chain of cache misses.
 * Here all take each link of that chain together, so their misses overlap. It changes nothing.
 */
final class Lookahead {
    /** So few stay in the cache anyway. */
    private static final int FEW_SESSIONS = 64;

    /** No event with a report is shorter. */
    private static final int LEAST_EVENT_BYTES = 16;

    private final Audience audience;
    private final EventReader event = new EventReader();
    private int[] sessions = {};
    private @Nullable Reader[] readers = {};

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Lookahead(Audience audience) {
        this.audience = audience;
    }

    /** Returns how many steps the block has, or 0 if it was not worth a look. */
    int warm(DirectBuffer buffer, int block) {
        if (audience.sessionCount() <= FEW_SESSIONS) {
            return 0;
        }
        if (sessions.length == 0) {
            sessions = new int[EventBlock.MAX_LENGTH / LEAST_EVENT_BYTES];
            readers = new Reader[sessions.length];
        }
        int steps = 0;
        int count = 0;
        for (event.wrapBlock(buffer, block); count < sessions.length && next(); ) {
            if (event.kind == EventKind.ACTION) {
                sessions[count++] = event.action.session;
                steps++;
            } else if (event.kind == EventKind.FILL) {
                sessions[count++] = event.fill.makerSession;
            }
        }
        load(count);
        return steps;
    }

    private boolean next() {
        event.skipOmitted();
        return event.next();
    }

    private void load(int sessionCount) {
        int count = 0;
        for (int i = 0; i < sessionCount; i++) {
            readers[count] = audience.reportsOf(sessions[i]);
            count += readers[count] == null ? 0 : 1;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            Reader reader = readers[i];
            sum += reader.reportNumber + reader.place().position() + reader.caller.key;
        }
        for (int i = 0; i < count; i++) {
            sum += readers[i].client.backlog();
        }
        for (int i = 0; i < count; i++) {
            sum += readers[i].client.warm();
            readers[i] = null;
        }
        loaded = sum;
    }
}
