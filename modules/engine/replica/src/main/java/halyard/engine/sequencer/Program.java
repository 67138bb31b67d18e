package halyard.engine.sequencer;

import halyard.orders.Generation;
import halyard.shardprotocol.ProgramStart;

/** A client's program, as the gateway at the other end of {@code clock} has described one of its connections. */
record Program(long generation, ProgramStart start, TransitClock clock) {
    static final Program NONE = undated(Generation.NONE);

    static Program undated(long generation) {
        return new Program(generation, ProgramStart.UNKNOWN, new TransitClock());
    }

    boolean owns(long otherGeneration) {
        return generation != Generation.NONE && Generation.areOfOneProgram(generation, otherGeneration);
    }

    /** False unless that is certain. */
    boolean startedAfter(Program other) {
        return !owns(other.generation) && (start.isAfter(other.start) || earliestStartNs() > other.latestStartNs());
    }

    /** Like the next, it is on this replica's clock. */
    long earliestStartNs() {
        return clock.leastAt(start.earliestNs());
    }

    long latestStartNs() {
        return clock.mostAt(start.latestNs());
    }
}
