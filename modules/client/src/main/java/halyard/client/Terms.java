package halyard.client;

import halyard.clientprotocol.TermsFields;
import halyard.orders.Action;
import halyard.orders.MalformedDataException;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What an order has beyond a price, a quantity and a time in force.
 *
 * @param stopPrice 0 for none. An open order has one only while it is parked.
 * @param peak the most that an iceberg shows, or 0
 * @param expiry null unless it is good till a date
 */
public record Terms(long stopPrice, long peak, @Nullable Instant expiry, SelfTradeMode selfTrade, boolean auctionOnly) {
    public static final Terms PLAIN = new Terms(0, 0, null, SelfTradeMode.CANCEL_INCOMING, false);

    static Terms read(DirectBuffer frame, int at) {
        var terms = new OrderTerms();
        String problem = TermsFields.read(frame, at, terms);
        if (problem != null) {
            throw new MalformedDataException(problem);
        }
        Instant expiry = terms.expiresMicros == OrderTerms.NEVER
                ? null
                : Instant.EPOCH.plus(terms.expiresMicros, ChronoUnit.MICROS);
        return terms.isPlain()
                ? PLAIN
                : new Terms(terms.stopPrice, terms.peak, expiry, terms.selfTrade, terms.auctionOnly);
    }

    void giveTo(Action action) {
        var terms = new OrderTerms();
        terms.stopPrice = stopPrice;
        terms.peak = peak;
        if (expiry != null) {
            terms.expiresMicros = Math.min(
                    TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, expiry)), OrderTerms.NEVER - 1);
        }
        terms.selfTrade = Objects.requireNonNull(selfTrade, "selfTrade");
        terms.auctionOnly = auctionOnly;
        action.setTerms(terms);
    }
}
