package halyard.clientprotocol;

import halyard.clientprotocol.sbe.SubmitWithTermsDecoder;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The five fields of an order's terms, from {@code stopPrice} to {@code auctionOnly}, which lie alike in each message that has them. */
public final class TermsFields {
    private static final int START = SubmitWithTermsDecoder.stopPriceEncodingOffset();
    private static final int PEAK = SubmitWithTermsDecoder.peakEncodingOffset() - START;
    private static final int EXPIRY = SubmitWithTermsDecoder.expiresMicrosEncodingOffset() - START;
    private static final int SELF_TRADE = SubmitWithTermsDecoder.selfTradeEncodingOffset() - START;
    private static final int AUCTION_ONLY = SubmitWithTermsDecoder.auctionOnlyEncodingOffset() - START;
    private static final SelfTradeMode[] MODES = SelfTradeMode.values();

    private TermsFields() {}

    /** {@code at} is where the stop price lies in the frame. */
    public static void write(OrderTerms terms, MutableDirectBuffer frame, int at) {
        frame.putLong(at, terms.stopPrice, ByteOrder.LITTLE_ENDIAN);
        frame.putLong(at + PEAK, terms.peak, ByteOrder.LITTLE_ENDIAN);
        long expiry = terms.expiresMicros == OrderTerms.NEVER ? 0 : Math.max(1, terms.expiresMicros);
        frame.putLong(at + EXPIRY, expiry, ByteOrder.LITTLE_ENDIAN);
        frame.putByte(at + SELF_TRADE, (byte) terms.selfTrade.ordinal());
        frame.putByte(at + AUCTION_ONLY, (byte) (terms.auctionOnly ? 1 : 0));
    }

    /** Returns what is wrong with their codes, or null. */
    public static @Nullable String read(DirectBuffer frame, int at, OrderTerms terms) {
        int mode = frame.getByte(at + SELF_TRADE) & 0xFF;
        int auctionOnly = frame.getByte(at + AUCTION_ONLY) & 0xFF;
        if (mode >= MODES.length) {
            return "the self-trade mode must be 0 to 3";
        }
        terms.clear();
        terms.stopPrice = frame.getLong(at, ByteOrder.LITTLE_ENDIAN);
        terms.peak = frame.getLong(at + PEAK, ByteOrder.LITTLE_ENDIAN);
        long expiry = frame.getLong(at + EXPIRY, ByteOrder.LITTLE_ENDIAN);
        terms.expiresMicros = expiry == 0 ? OrderTerms.NEVER : Math.min(expiry, OrderTerms.NEVER - 1);
        terms.selfTrade = MODES[mode];
        terms.auctionOnly = auctionOnly != 0;
        return auctionOnly > 1 ? "auctionOnly must be 0 or 1" : null;
    }
}
