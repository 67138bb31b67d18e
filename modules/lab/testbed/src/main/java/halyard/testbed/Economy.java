package halyard.testbed;

/**
 * How a long run saves time.
 *
 * @param brisk whether the load drops to a tenth while a site comes back, after the first time
 * @param checkedActions about the most that one load records
 */
public record Economy(boolean brisk, long checkedActions) {
    public static final long CHECK_ALL = 100_000_000_000L;

    public Economy {
        ScenarioSize.requireWithin("--check-actions", checkedActions, 1_000, CHECK_ALL);
    }
}
