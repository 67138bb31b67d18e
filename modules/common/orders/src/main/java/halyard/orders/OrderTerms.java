package halyard.orders;

import static halyard.orders.ByteWriter.putVarLong;
import static halyard.orders.ByteWriter.putWord;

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

    public static final int MAX_ENCODED_LENGTH = 40;

    /** Never to be changed. */
    public static final OrderTerms PLAIN = new OrderTerms();

    private static final SelfTradeMode[] MODES = SelfTradeMode.values();

    // The first byte has the self-trade mode, and above it these bits.
    private static final int MODE_MASK = 3;
    private static final int HAS_STOP = 4;
    private static final int HAS_PEAK = 8;
    private static final int EXPIRES = 16;
    private static final int AUCTION_ONLY = 32;
    private static final int QUOTE = 64;
    private static final int HAS_AUCTION_KIND = 128;
    /** No quote has an auction kind. */
    private static final int HAS_UNHEARD_FROM = HAS_AUCTION_KIND | QUOTE;

    /** The only term that a replace may have. Without it, a parked stop keeps its own. */
    public long stopPrice = NO_STOP;
    /** The most that an iceberg shows. */
    public long peak = NO_PEAK;
    /** On the journal's clock. */
    public long expiresMicros = NEVER;

    public SelfTradeMode selfTrade = SelfTradeMode.CANCEL_INCOMING;
    /** The order is taken only in a call, and the uncross cancels what is left of it. */
    public boolean auctionOnly;

    /**
     * The kind of call that a new auction order is for, or null for any, from {@link FeatureLevel#IDENTIFIED_CALLS}. The order needn't
     * keep it, since a call of another kind cancels the order.
     */
    public @Nullable CallKind auctionKind;

    /**
     * An order is one side of its account's quote. An action is a new that sets both sides: its own price and quantity are the
     * bid's. Each quantity is what is to be open, and 0 removes that side.
     */
    public boolean quote;

    public long offerPrice;
    public long offerQuantity;

    /** The first position of its shard that a quote's gateway had yet to hear of, or 0 if that is unknown. See {@link QuoteFence}. */
    public long unheardFrom;

    /** Whether an order with this peak may have this total. */
    public static boolean peakAllows(long peak, long quantity) {
        return peak == NO_PEAK || quantity <= peak * MAX_PEAKS;
    }

    /** Whether every term has its default. */
    public boolean isPlain() {
        return stopPrice == NO_STOP && isPlainButForStop();
    }

    public boolean hasStop() {
        return stopPrice != NO_STOP;
    }

    /** A reopening is an opening too. */
    public boolean suit(CallKind call) {
        return auctionKind == null || (auctionKind == CallKind.CLOSING) == (call == CallKind.CLOSING);
    }

    public void clear() {
        stopPrice = NO_STOP;
        peak = NO_PEAK;
        expiresMicros = NEVER;
        selfTrade = SelfTradeMode.CANCEL_INCOMING;
        auctionOnly = false;
        auctionKind = null;
        quote = false;
        offerPrice = 0;
        offerQuantity = 0;
        unheardFrom = 0;
    }

    public void set(OrderTerms other) {
        stopPrice = other.stopPrice;
        peak = other.peak;
        expiresMicros = other.expiresMicros;
        selfTrade = other.selfTrade;
        auctionOnly = other.auctionOnly;
        auctionKind = other.auctionKind;
        quote = other.quote;
        offerPrice = other.offerPrice;
        offerQuantity = other.offerQuantity;
        unheardFrom = other.unheardFrom;
    }

    /** See {@link ByteWriter#putWord}. */
    long put(byte @Nullable [] base, long start) {
        long at = putWord(
                base,
                start,
                selfTrade.ordinal()
                        | (hasStop() ? HAS_STOP : 0)
                        | (peak != NO_PEAK ? HAS_PEAK : 0)
                        | (expiresMicros != NEVER ? EXPIRES : 0)
                        | (auctionOnly ? AUCTION_ONLY : 0)
                        | (quote ? QUOTE : 0)
                        | (unheardFrom != 0 ? HAS_UNHEARD_FROM : 0)
                        | (auctionKind != null ? HAS_AUCTION_KIND : 0),
                1);
        if (auctionKind != null) {
            at = putWord(base, at, auctionKind.ordinal(), 1);
        }
        if (hasStop()) {
            at = putVarLong(base, at, stopPrice);
        }
        if (peak != NO_PEAK) {
            at = putVarLong(base, at, peak);
        }
        if (expiresMicros != NEVER) {
            at = putVarLong(base, at, expiresMicros);
        }
        if (quote) {
            at = putVarLong(base, at, offerPrice);
            at = putVarLong(base, at, offerQuantity);
        }
        if (unheardFrom != 0) {
            at = putVarLong(base, at, unheardFrom);
        }
        return at;
    }

    void read(ByteReader in) {
        int bits = in.readByte();
        boolean hasUnheardFrom = (bits & HAS_UNHEARD_FROM) == HAS_UNHEARD_FROM;
        boolean hasAuctionKind = (bits & HAS_AUCTION_KIND) != 0 && !hasUnheardFrom;
        if (hasAuctionKind && (bits & AUCTION_ONLY) == 0) {
            throw new MalformedDataException("an order has an unknown term");
        }
        auctionKind = hasAuctionKind ? ByteReader.constant(CallKind.values(), in.readByte()) : null;
        selfTrade = MODES[bits & MODE_MASK];
        stopPrice = (bits & HAS_STOP) != 0 ? in.readVarLong() : NO_STOP;
        peak = (bits & HAS_PEAK) != 0 ? in.readVarLong() : NO_PEAK;
        expiresMicros = (bits & EXPIRES) != 0 ? in.readVarLong() : NEVER;
        auctionOnly = (bits & AUCTION_ONLY) != 0;
        quote = (bits & QUOTE) != 0;
        offerPrice = quote ? in.readVarLong() : 0;
        offerQuantity = quote ? in.readVarLong() : 0;
        unheardFrom = hasUnheardFrom ? in.readVarLong() : 0;
    }

    /**
     * Why an action can't have these terms, or null. An expiry that has passed is left for the matcher to refuse, so
     * terms that were once well-formed stay so, and a resubmission gets its first outcome.
     */
    public @Nullable String problem(Action action, long nowMicros) {
        String problem = problem(action);
        boolean isTooFar = expiresMicros != NEVER && expiresMicros - nowMicros > MAX_LIFE_MICROS;
        return problem == null && isTooFar ? "the expiry must be at most 360 days ahead" : problem;
    }

    /** All that doesn't depend on the time. */
    @Nullable
    String problem(Action action) {
        if (stopPrice < 0 || stopPrice > Action.MAX_PRICE) {
            return "the stop price must be 1 to 10^15 ticks";
        }
        if (action.kind == ActionKind.REPLACE) {
            return isPlainButForStop() ? null : "a replace can change only the price, the quantity and the stop price";
        }
        if (action.kind != ActionKind.NEW) {
            return isPlain() ? null : "a cancel or reduce can't change an order's terms";
        }
        if (quote) {
            return problemWithQuote(action);
        }
        String problem = problemWithLife(action);
        if (problem == null && stopPrice != NO_STOP) {
            problem = problemWithStop(action);
        }
        return problem == null && peak != NO_PEAK ? problemWithPeak(action) : problem;
    }

    private @Nullable String problemWithLife(Action action) {
        boolean expires = expiresMicros != NEVER;
        if ((expires && auctionOnly) || ((expires || auctionOnly) && action.timeInForce != TimeInForce.GTC)) {
            return "an order can have only one time in force";
        }
        return expiresMicros < 0 ? "the expiry can't be negative" : null;
    }

    private @Nullable String problemWithQuote(Action action) {
        if (hasStop() || !isPlainButForStopAndQuote() || action.timeInForce != TimeInForce.DAY) {
            return "a quote is for the day, and has no other terms";
        }
        if (!isQuoteSide(action.quantity, action.price) || !isQuoteSide(offerQuantity, offerPrice)) {
            return "each side of a quote must be 0 to 10^12 lots, at 1 to 10^15 ticks";
        }
        return action.quantity == 0 || offerQuantity == 0 || action.price < offerPrice
                ? null
                : "a quote's bid must be below its offer";
    }

    private static boolean isQuoteSide(long quantity, long price) {
        return quantity >= 0
                && quantity <= Action.MAX_QUANTITY
                && price >= Math.min(quantity, 1)
                && price <= Action.MAX_PRICE;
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
        return !quote && isPlainButForStopAndQuote();
    }

    private boolean isPlainButForStopAndQuote() {
        return peak == NO_PEAK && expiresMicros == NEVER && selfTrade == SelfTradeMode.CANCEL_INCOMING && !auctionOnly;
    }

    @Override
    public String toString() {
        return selfTrade
                + (stopPrice == NO_STOP ? "" : " stop " + stopPrice)
                + (peak == NO_PEAK ? "" : " peak " + peak)
                + (expiresMicros == NEVER ? "" : " expires " + expiresMicros)
                + (auctionOnly ? " auction only" : "")
                + (quote ? " quote, offering " + offerQuantity + " at " + offerPrice : "");
    }
}
