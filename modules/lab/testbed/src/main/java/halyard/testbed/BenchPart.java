package halyard.testbed;

import java.util.Locale;

/** What the bench can measure. */
public enum BenchPart {
    /** Against the floor, at a tenth of the peak and at the peak. */
    LATENCY,
    /** Against the floor at the peak, on each load profile. */
    PROFILES,
    /** The highest rate that holds. */
    CAPACITY,
    /** The same at an even pace. */
    EVEN,
    /** The same on one instrument. */
    INSTRUMENT,
    /** Against the floor at the peak, with many sessions and feeds. */
    SESSIONS,
    /** What each stage costs at the peak, and where an ack's time goes. */
    STAGES,
    /** The same with many sessions. */
    CROWD,
    /** How fast a restarted replica matches its journal. */
    REPLAY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
