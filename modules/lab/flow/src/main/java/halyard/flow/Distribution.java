package halyard.flow;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/** Draws numbers from a table of quantiles, which is much faster than a logarithm or a power for each. */
final class Distribution {
    private static final int STEPS = 1024;

    private final double[] quantiles = new double[STEPS + 1];

    private Distribution(DoubleUnaryOperator quantile) {
        Arrays.setAll(quantiles, step -> quantile.applyAsDouble((double) step / STEPS));
    }

    /** Has these positive values at these percentiles, from 0 to 100, and grows geometrically between them. */
    static Distribution through(double[] percentiles, double[] values) {
        return new Distribution(share -> {
            int next = 1;
            while (percentiles[next] < 100 * share) {
                next++;
            }
            double part = (100 * share - percentiles[next - 1]) / (percentiles[next] - percentiles[next - 1]);
            return values[next - 1] * StrictMath.pow(values[next] / values[next - 1], part);
        });
    }

    /** Ranks below {@code count} by Zipf's law, flattened at the top: rank r has the weight 1 / (r + head). */
    static Distribution ranks(int count, int head) {
        return new Distribution(share ->
                Math.min(count - 0.001, head * (StrictMath.pow(1 + (double) count / head, share) - 1)));
    }

    double draw(SplittableRandom random) {
        double at = random.nextDouble() * STEPS;
        int step = (int) at;
        return quantiles[step] + (at - step) * (quantiles[step + 1] - quantiles[step]);
    }
}
