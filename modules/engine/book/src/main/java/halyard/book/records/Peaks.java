package halyard.book.records;

import halyard.orders.OrderTerms;

/** An iceberg's arithmetic. An order without a peak has no reserve. */
public final class Peaks {
    private Peaks() {}

    public static long firstReserve(long open, long peak) {
        return peak == OrderTerms.NO_PEAK ? 0 : Math.max(0, open - peak);
    }

    /** A fill uses up what is shown, and then whole peaks. The rest of the peak that it ends in is shown. */
    public static long reserveAfterFill(long open, long reserve, long peak, long quantity) {
        long beyondShown = quantity - (open - reserve);
        return reserve == 0 || beyondShown < 0 ? reserve : Math.max(0, reserve - (beyondShown / peak + 1) * peak);
    }

    /** Any other loss takes the reserve first. */
    public static long reserveAfterLoss(long reserve, long quantity) {
        return Math.max(0, reserve - quantity);
    }

    public static int countIn(long reserve, long peak) {
        return (int) ((reserve + peak - 1) / peak);
    }
}
