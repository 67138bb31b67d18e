package halyard.orders;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link Action} may ask for beyond a price, a quantity and a time in force. Mutable and reused. Good-till-date
 * and auction-only orders are {@link TimeInForce#GTC} orders whose life a term cuts short.
 */
public final class OrderTerms {
    public static final long NO_STOP = 0;
    public static final long NO_PEAK = 0;
    public static final long NEVER = Long.MAX_VALUE;
    /** Bounds the fills that one iceberg can give one incoming order. */
    public static final int MAX_PEAKS = 100;

    public static final long MAX_LIFE_MICROS = TimeUnit.DAYS.toMicros(360);

    /** The only term that a replace may have. Without it, a parked stop keeps its own. */
    public long stopPrice = NO_STOP;
    /** The most that an iceberg shows. */
    public long peak = NO_PEAK;
    /** On the journal's clock. */
    public long expiresMicros = NEVER;

    public SelfTradeMode selfTrade = SelfTradeMode.CANCEL_INCOMING;
    /** The order is taken only in a call, and the uncross cancels what is left of it. */
    public boolean auctionOnly;

    /** Whether an order with this peak may have this total. */
    public static boolean peakAllows(long peak, long quantity) {
        return peak == NO_PEAK || quantity <= peak * MAX_PEAKS;
    }

    /** Whether every term has its default. */
    public boolean isPlain() {
        return stopPrice == NO_STOP && isPlainButForStop();
    }

    public void clear() {
        stopPrice = NO_STOP;
        peak = NO_PEAK;
        expiresMicros = NEVER;
        selfTrade = SelfTradeMode.CANCEL_INCOMING;
        auctionOnly = false;
    }

    public void set(OrderTerms other) {
        stopPrice = other.stopPrice;
        peak = other.peak;
        expiresMicros = other.expiresMicros;
        selfTrade = other.selfTrade;
        auctionOnly = other.auctionOnly;
    }

    /**
     * Why an action can't have these terms, or null. An expiry that has passed is left for the matcher to refuse, so
     * terms that were once well-formed stay so, and a resubmission gets its first outcome.
     */
    public @Nullable String problem(Action action, long nowMicros) {
        if (stopPrice < 0 || stopPrice > Action.MAX_PRICE) {
            return "the stop price must be 1 to 10^15 ticks";
        }
        if (action.kind == ActionKind.REPLACE) {
            return isPlainButForStop() ? null : "a replace can change only the price, the quantity and the stop price";
        }
        if (action.kind != ActionKind.NEW) {
            return isPlain() ? null : "a cancel or reduce can't change an order's terms";
        }
        String problem = problemWithLife(action, nowMicros);
        if (problem == null && stopPrice != NO_STOP) {
            problem = problemWithStop(action);
        }
        return problem == null && peak != NO_PEAK ? problemWithPeak(action) : problem;
    }

    private @Nullable String problemWithLife(Action action, long nowMicros) {
        boolean expires = expiresMicros != NEVER;
        if ((expires && auctionOnly) || ((expires || auctionOnly) && action.timeInForce != TimeInForce.GTC)) {
            return "an order can have only one time in force";
        }
        if (expiresMicros < 0) {
            return "the expiry can't be negative";
        }
        return expires && expiresMicros - nowMicros > MAX_LIFE_MICROS
                ? "the expiry must be at most 360 days ahead"
                : null;
    }

    private @Nullable String problemWithStop(Action action) {
        if (!isGtcDayOrGtd(action)) {
            return "a stop order must be gtc, day or gtd";
        }
        return peak == NO_PEAK ? null : "a stop order can't have a peak";
    }

    private @Nullable String problemWithPeak(Action action) {
        if (peak < 0 || peak > Action.MAX_QUANTITY) {
            return "the peak must be 1 to 10^12 lots";
        }
        if (!isGtcDayOrGtd(action) || action.price == Action.MARKET_PRICE) {
            return "an iceberg must be a gtc, day or gtd limit order";
        }
        return peakAllows(peak, action.quantity) ? null : "an iceberg's quantity must be at most 100 times its peak";
    }

    private boolean isGtcDayOrGtd(Action action) {
        return !auctionOnly && (action.timeInForce == TimeInForce.GTC || action.timeInForce == TimeInForce.DAY);
    }

    private boolean isPlainButForStop() {
        return peak == NO_PEAK && expiresMicros == NEVER && selfTrade == SelfTradeMode.CANCEL_INCOMING && !auctionOnly;
    }

    @Override
    public String toString() {
        return selfTrade
                + (stopPrice == NO_STOP ? "" : " stop " + stopPrice)
                + (peak == NO_PEAK ? "" : " peak " + peak)
                + (expiresMicros == NEVER ? "" : " expires " + expiresMicros)
                + (auctionOnly ? " auction only" : "");
    }
}
