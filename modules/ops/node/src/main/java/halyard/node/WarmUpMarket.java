package halyard.node;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The warm-up's order terms, limits and calls. A branch that it leaves out throws compiled code away when a spike first takes it. */
final class WarmUpMarket {
    /** Those below it stay plain. */
    static final int FIRST_INSTRUMENT = WarmUpFlow.INSTRUMENTS * 3 / 4;

    private static final long BRIEF_MICROS = 50_000;
    private static final long MOST_LOTS = 15_000;
    private static final long CORRIDOR_BASIS_POINTS = 100;

    private WarmUpMarket() {}

    /** For the start of each round. */
    static List<MarketControl> controls() {
        var controls = new ArrayList<MarketControl>();
        var limit = new MarketControl.RiskLimit(MOST_LOTS, MOST_LOTS);
        for (int each = FIRST_INSTRUMENT; each <= WarmUpFlow.INSTRUMENTS; each++) {
            controls.add(
                    new MarketControl.LimitRisk(MarketControl.Authority.OPERATOR, 1, MarketControl.EVERY, each, limit));
            controls.add(new MarketControl.SetCorridor(each, Corridor.DYNAMIC, CORRIDOR_BASIS_POINTS));
            controls.add(new MarketControl.SetInterruption(each, BRIEF_MICROS));
            controls.add(
                    new MarketControl.StartCall(each, CallKind.OPENING, 3 * BRIEF_MICROS, TradingState.OPEN, false));
        }
        return controls;
    }

    /** Makes a good-till-cancelled limit order a quote, a stop or an iceberg, or gives it a self-trade mode. */
    static void addTerms(Action order, RandomGenerator random) {
        var terms = new OrderTerms();
        switch (random.nextInt(6)) {
            case 0 -> {
                long bid = order.side == Side.BUY ? order.price : order.price - 20;
                order.setQuote(bid, order.quantity, bid + 20, order.quantity);
                return;
            }
            case 1, 2 -> {
                int direction = order.side == Side.BUY ? 1 : -1;
                terms.stopPrice = WarmUpFlow.MIDDLE_PRICE + direction * random.nextLong(6);
                order.price = random.nextBoolean() ? Action.MARKET_PRICE : terms.stopPrice;
            }
            case 3, 4 -> terms.peak = 1 + order.quantity / 5;
            default -> terms.selfTrade = SelfTradeMode.values()[random.nextInt(SelfTradeMode.values().length)];
        }
        order.setTerms(terms);
    }
}
