package halyard.referencebook;

import java.util.OptionalLong;

/** When a call's time is up: after its minimum, and an extra that the primary draws (A6). Until the draw, never. */
final class CallTimer {
    private long draw;
    private boolean drawn;
    private long minimumMicros;
    private long endMicros;

    void start(long nowMicros, long leastMicros) {
        minimumMicros = leastMicros;
        restart(nowMicros);
    }

    void restart(long nowMicros) {
        draw++;
        drawn = false;
        endMicros = nowMicros + minimumMicros;
    }

    OptionalLong awaitedDraw() {
        return drawn ? OptionalLong.empty() : OptionalLong.of(draw);
    }

    /** The first draw stands, so a new primary can't move the end. One for an earlier call does nothing. */
    void onDraw(Input.DrawEnd input) {
        if (!drawn && input.draw() == draw) {
            drawn = true;
            endMicros += input.extraMicros();
        }
    }

    void onClockSet(long stepMicros) {
        endMicros += stepMicros;
    }

    boolean isUp(long nowMicros) {
        return drawn && nowMicros >= endMicros;
    }
}
