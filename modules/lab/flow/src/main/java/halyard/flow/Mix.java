package halyard.flow;

/**
 * A kind of trader, as a {@link TradingFlow} plays it.
 *
 * @param waitSeconds until a resting order's next action
 * @param takerSize how many times a resting order's size an order that can't rest has
 * @param accounts the most that act
 * @param busyAccounts about how many are as busy as the busiest
 * @param busyInstruments the same for instruments, the hot one aside
 */
public record Mix(
        Entries entries,
        Returns returns,
        Distribution waitSeconds,
        Distribution ticksFromMid,
        Distribution lots,
        int takerSize,
        int accounts,
        int busyAccounts,
        int busyInstruments,
        IdStyle ids) {
    static final int LONGEST_WAIT_SECONDS = 10;

    /** Cumulative shares of the new orders. Those that are left rest at the touch until they fill. The rest are gtc. */
    record Entries(double iocBelow, double fokBelow, double marketBelow, double postBelow, double leftBelow) {}

    /** Cumulative shares of the returns to an order. The rest are cancels. */
    record Returns(double replaceBelow, double reduceBelow) {}

    /** The IDs of the accounts that don't use UUIDs. */
    enum IdStyle {
        /** One stem for all, and a number that counts up. */
        COUNTER,
        /** A stem for each account. */
        ACCOUNT_COUNTER,
        /** As many random letters as an ID may have. */
        LETTERS
    }

    /** Like a day on Nasdaq. */
    static final Mix USUAL = new Mix(
            new Entries(0.042, 0.047, 0.052, 0.065, 0.065),
            new Returns(0.172, 0.182),
            Distribution.through(
                    new double[] {0, 10, 25, 50, 75, 90, 100},
                    new double[] {0.0002, 0.002, 0.03, 0.2, 0.8, 2.5, LONGEST_WAIT_SECONDS}),
            Distribution.through(new double[] {0, 28, 50, 90, 99, 100}, new double[] {1, 3, 9, 70, 170, 400}),
            Distribution.through(
                    new double[] {0, 10, 25, 78, 93, 99, 100}, new double[] {1, 17, 100, 100, 300, 1000, 5000}),
            1,
            Integer.MAX_VALUE,
            20,
            10,
            IdStyle.COUNTER);

    /** Few accounts move their post-only quotes, and hardly trade. */
    static final Mix MARKET_MAKERS = new Mix(
            new Entries(0.03, 0.03, 0.03, 1, 1),
            new Returns(0.95, 0.95),
            Distribution.through(new double[] {0, 50, 90, 100}, new double[] {0.0001, 0.01, 0.2, 1}),
            Distribution.through(new double[] {0, 60, 100}, new double[] {1, 3, 12}),
            Distribution.through(new double[] {0, 70, 100}, new double[] {100, 100, 1000}),
            1,
            200,
            50,
            100,
            IdStyle.ACCOUNT_COUNTER);

    /** All accounts alike send small orders, most of which trade. */
    static final Mix RETAIL = new Mix(
            new Entries(0.05, 0.05, 0.46, 0.46, 0.84),
            new Returns(0.1, 0.1),
            Distribution.through(new double[] {0, 50, 100}, new double[] {0.5, 3, LONGEST_WAIT_SECONDS}),
            Distribution.through(new double[] {0, 50, 100}, new double[] {5, 40, 400}),
            Distribution.through(new double[] {0, 30, 80, 100}, new double[] {1, 2, 20, 100}),
            1,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE,
            10,
            IdStyle.COUNTER);

    /** Large orders that must trade at once meet small slices that are often reduced, on all instruments alike. */
    static final Mix INSTITUTIONS = new Mix(
            new Entries(0.015, 0.045, 0.045, 0.045, 0.045),
            new Returns(0.1, 0.55),
            Distribution.through(new double[] {0, 50, 100}, new double[] {0.01, 0.5, 4}),
            Distribution.through(new double[] {0, 50, 100}, new double[] {1, 15, 120}),
            Distribution.through(new double[] {0, 50, 100}, new double[] {200, 1000, 10_000}),
            12,
            5_000,
            500,
            Integer.MAX_VALUE,
            IdStyle.LETTERS);
}
