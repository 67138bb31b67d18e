package halyard.simulator;

import halyard.fakeruntime.LogLine;
import java.util.Locale;
import java.util.function.Consumer;

/** Who trades in a run. Each seed gives one run with each. */
public enum Clients {
    /** The Java library. */
    BINARY,
    /** FIX, WebSocket and HTTP. */
    TEXT;

    /** Throws if anything went wrong. */
    public Tally run(long seed, Consumer<LogLine> log) {
        return this == BINARY ? Simulation.run(seed, log) : TextSimulation.run(seed, log);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
