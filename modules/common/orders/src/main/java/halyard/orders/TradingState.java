package halyard.orders;

import java.util.Locale;

/** What an instrument takes. The order of the constants is stored, and goes from mild to strict. */
public enum TradingState {
    OPEN,
    /** Cancels and reduces. */
    CANCEL_ONLY,
    /** Nothing that names an order. Mass cancels still work. */
    HALTED;

    public boolean isStricterThan(TradingState other) {
        return compareTo(other) > 0;
    }

    /** As operators read it. */
    public String word() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
