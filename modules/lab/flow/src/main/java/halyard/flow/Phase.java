package halyard.flow;

/** A stretch of a {@link Profile}: that many rows, at a mean of {@code rate} a second. */
public record Phase(int rate, long rows) {
    public static final int MAX_RATE = 100_000_000;

    private static final long MAX_ROWS = 1_000_000_000_000L;

    public Phase {
        if (rate < 1 || rate > MAX_RATE) {
            throw new IllegalArgumentException("a rate is 1 to " + MAX_RATE + " actions a second, not " + rate);
        }
        if (rows < 0 || rows > MAX_ROWS) {
            throw new IllegalArgumentException("a phase has 0 to 10^12 actions, not " + rows);
        }
    }

    public static Phase of(int rate, double seconds) {
        return new Phase(rate, Math.round(rate * seconds));
    }

    /** How many milliseconds its rows are spread over. */
    long millis() {
        return (rows * 1000 + rate - 1) / rate;
    }

    public double seconds() {
        return (double) rows / rate;
    }
}
