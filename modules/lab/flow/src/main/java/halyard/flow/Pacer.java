package halyard.flow;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Gives each row its time. Every second of a phase has exactly its rate in rows, spread unevenly over its milliseconds,
 * of which three carry ten times the mean. At an even pace, all carry the same.
 */
final class Pacer {
    private static final int MILLIS = 1000;
    private static final int MILLIS_PER_BURST = 333;
    private static final double BURST_WEIGHT = 10;
    private static final double MAX_OTHER_WEIGHT = 6;
    private static final double NOISE = 0.5;
    // Busy and quiet stretches that last about 20 ms.
    private static final double SWELL = 0.25;
    private static final double SWELL_MEMORY = 0.95;

    private final List<Phase> phases;
    private final boolean even;
    private final SplittableRandom random;
    private final double[] weights = new double[MILLIS];
    private final int[] rowsByMilli = new int[MILLIS];
    private int phase;
    private long unplannedRows;
    private long windowStartMillis;
    private int windowMillis;
    private int milli;
    private int rowInMilli;
    private double swell;

    Pacer(List<Phase> phases, boolean even, SplittableRandom random) {
        this.phases = phases;
        this.even = even;
        this.random = random;
        unplannedRows = phases.get(0).rows();
    }

    /** Sets the next row's time, or returns false at the end. */
    boolean next(FlowRow row) {
        while (rowInMilli == rowsByMilli[milli]) {
            if (milli + 1 < windowMillis) {
                milli++;
            } else if (!planWindow()) {
                return false;
            }
            rowInMilli = 0;
        }
        row.timeMicros = 1000 * (windowStartMillis + milli) + 1000L * rowInMilli++ / rowsByMilli[milli];
        return true;
    }

    int rate() {
        return phases.get(phase).rate();
    }

    /** Plans the next second, or what is left of the phase. */
    private boolean planWindow() {
        while (unplannedRows == 0) {
            if (phase + 1 == phases.size()) {
                return false;
            }
            unplannedRows = phases.get(++phase).rows();
        }
        long rows = Math.min(unplannedRows, rate());
        unplannedRows -= rows;
        windowStartMillis += windowMillis;
        windowMillis = (int) ((rows * MILLIS + rate() - 1) / rate());
        milli = 0;
        if (even) {
            Arrays.fill(weights, 1);
        } else {
            drawWeights();
        }
        double weightSoFar = 0;
        long rowsSoFar = 0;
        for (int i = 0; i < windowMillis; i++) {
            weightSoFar += weights[i];
            rowsByMilli[i] = (int) (Math.round(rows * weightSoFar / windowMillis) - rowsSoFar);
            rowsSoFar += rowsByMilli[i];
        }
        return true;
    }

    /** Their mean is 1. */
    private void drawWeights() {
        int bursts = windowMillis / MILLIS_PER_BURST;
        for (int i = 0; i < windowMillis; i++) {
            swell = SWELL_MEMORY * swell + Math.sqrt(1 - SWELL_MEMORY * SWELL_MEMORY) * random.nextGaussian();
            weights[i] = Math.min(MAX_OTHER_WEIGHT, StrictMath.exp(SWELL * swell + NOISE * random.nextGaussian()));
        }
        for (int burst = 0; burst < bursts; burst++) {
            weights[burst * MILLIS_PER_BURST + random.nextInt(MILLIS_PER_BURST)] = 0;
        }
        double sum = 0;
        for (int i = 0; i < windowMillis; i++) {
            sum += weights[i];
        }
        double scale = (windowMillis - bursts * BURST_WEIGHT) / sum;
        for (int i = 0; i < windowMillis; i++) {
            weights[i] = weights[i] == 0 ? BURST_WEIGHT : weights[i] * scale;
        }
    }
}
