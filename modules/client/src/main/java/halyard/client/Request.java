package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An order action, for {@link HalyardClient}. Prices are in ticks and quantities in lots. The client ID names this
 * action for good within its account and instrument.
 *
 * @param refId for all but a new order, the client ID of the new that made the order
 */
public record Request(
        ActionKind kind,
        int account,
        String symbol,
        String clientId,
        @Nullable String refId,
        Side side,
        TimeInForce timeInForce,
        long price,
        long quantity,
        Terms terms) {

    /** An action with no further terms. */
    public Request(
            ActionKind kind,
            int account,
            String symbol,
            String clientId,
            @Nullable String refId,
            Side side,
            TimeInForce timeInForce,
            long price,
            long quantity) {
        this(kind, account, symbol, clientId, refId, side, timeInForce, price, quantity, Terms.PLAIN);
    }

    /** A good-till-cancelled limit order. */
    public static Request limit(int account, String symbol, String clientId, Side side, long quantity, long price) {
        if (price == Action.MARKET_PRICE) {
            throw new IllegalArgumentException("a limit order's price must be at least 1 tick");
        }
        return new Request(ActionKind.NEW, account, symbol, clientId, null, side, TimeInForce.GTC, price, quantity);
    }

    /** An order that trades at any price and never rests. */
    public static Request market(int account, String symbol, String clientId, Side side, long quantity) {
        return new Request(
                ActionKind.NEW, account, symbol, clientId, null, side, TimeInForce.IOC, Action.MARKET_PRICE, quantity);
    }

    /** May be sent before the order's ack, or instead of learning its fate. */
    public static Request cancel(int account, String symbol, String clientId, String refId) {
        return new Request(ActionKind.CANCEL, account, symbol, clientId, refId, Side.BUY, TimeInForce.GTC, 0, 0);
    }

    /** Takes {@code quantity} off the order's open quantity, and keeps its priority. */
    public static Request reduce(int account, String symbol, String clientId, String refId, long quantity) {
        return new Request(ActionKind.REDUCE, account, symbol, clientId, refId, Side.BUY, TimeInForce.GTC, 0, quantity);
    }

    /** Sets the order's total quantity, counting what has filled, and its price. */
    public static Request replace(
            int account, String symbol, String clientId, String refId, long quantity, long price) {
        return new Request(
                ActionKind.REPLACE, account, symbol, clientId, refId, Side.BUY, TimeInForce.GTC, price, quantity);
    }

    /** Only for a new order. */
    public Request with(TimeInForce timeInForce) {
        if (kind != ActionKind.NEW) {
            throw new IllegalArgumentException("an order's time in force can't be changed");
        }
        return new Request(kind, account, symbol, clientId, refId, side, timeInForce, price, quantity, terms);
    }

    /** Parks a new order until a trade reaches this price. On a replace, it is a parked order's new stop price. */
    public Request withStop(long stopPrice) {
        requirePositive(stopPrice, "a stop price must be at least 1 tick");
        return waiting(new Terms(stopPrice, terms.peak(), terms.expiry(), terms.selfTrade(), terms.auctionOnly()));
    }

    /** Makes it an iceberg, which shows this much at a time. */
    public Request withPeak(long peak) {
        requirePositive(peak, "a peak must be at least 1 lot");
        return with(new Terms(terms.stopPrice(), peak, terms.expiry(), terms.selfTrade(), terms.auctionOnly()));
    }

    /** The venue cancels it at this time, which is at most 360 days ahead. */
    public Request goodTill(Instant expiry) {
        return with(new Terms(
                terms.stopPrice(),
                terms.peak(),
                Objects.requireNonNull(expiry),
                terms.selfTrade(),
                terms.auctionOnly()));
    }

    /** It is taken only in a call, and the uncross cancels what is left of it. */
    public Request forAuction() {
        return waiting(new Terms(terms.stopPrice(), terms.peak(), terms.expiry(), terms.selfTrade(), true));
    }

    public Request with(SelfTradeMode selfTrade) {
        return with(new Terms(terms.stopPrice(), terms.peak(), terms.expiry(), selfTrade, terms.auctionOnly()));
    }

    private Request with(Terms other) {
        return new Request(kind, account, symbol, clientId, refId, side, timeInForce, price, quantity, other);
    }

    /** With these terms a market order is no longer ioc. */
    private Request waiting(Terms other) {
        boolean isMarket = price == Action.MARKET_PRICE && timeInForce == TimeInForce.IOC;
        return isMarket ? with(other).with(TimeInForce.GTC) : with(other);
    }

    private static void requirePositive(long value, String rule) {
        if (value < 1) {
            throw new IllegalArgumentException(rule);
        }
    }

    /** Throws {@link IllegalArgumentException} if it is malformed. */
    Action toAction(Listing listing) {
        var action = new Action();
        action.kind = Objects.requireNonNull(kind, "kind");
        action.account = account;
        action.instrument = listing.instrumentOf(symbol);
        action.clientId.setText(clientId);
        action.refId.setText(refId == null ? "" : refId);
        action.side = Objects.requireNonNull(side, "side");
        action.timeInForce = Objects.requireNonNull(timeInForce, "timeInForce");
        action.price = price;
        action.quantity = quantity;
        terms.giveTo(action);
        String problem = action.problem();
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return action;
    }
}
