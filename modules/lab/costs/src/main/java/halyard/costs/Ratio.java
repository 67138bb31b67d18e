package halyard.costs;

import java.util.Arrays;
import java.util.stream.IntStream;

/** How two costs compare, which were measured in turns. Each is the mean for an action. */
record Ratio(double costNs, double otherNs, double value) {
    private static final int BLOCKS = 15;

    /** The median over blocks of turns. It keeps what a build does every few turns, and drops what befell one of them once. */
    static Ratio ofBlocks(double[] costs, double[] others) {
        int blocks = Math.min(BLOCKS, costs.length);
        double[] ratios = IntStream.range(0, blocks)
                .mapToDouble(block -> {
                    int from = block * costs.length / blocks;
                    int to = (block + 1) * costs.length / blocks;
                    return Arrays.stream(costs, from, to).sum()
                            / Arrays.stream(others, from, to).sum();
                })
                .sorted()
                .toArray();
        return new Ratio(mean(costs), mean(others), ratios[blocks / 2]);
    }

    static Ratio ofTotals(double[] costs, double[] others) {
        return new Ratio(mean(costs), mean(others), mean(costs) / mean(others));
    }

    private static double mean(double[] values) {
        return Arrays.stream(values).average().orElseThrow();
    }
}
