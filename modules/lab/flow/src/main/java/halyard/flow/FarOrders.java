package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;

/** Orders that only rest: so far from every mid that they cross neither each other nor a trading flow's limits. */
final class FarOrders {
    private static final double DEEP_BOOK_SHARE = 0.25;
    private static final int PRICE_LEVELS = Market.LOWEST_MID / 2;
    private static final int LOWEST_OFFER = 10 * Market.LOWEST_MID;

    private final SplittableRandom random;
    private final Market market;
    private final Traders traders;

    /** The deep book is the one that is hot first in {@code whole}. The seed of {@code own} picks the IDs. */
    FarOrders(Profile whole, Profile own, SplittableRandom random) {
        this.random = random;
        market = new Market(whole, DEEP_BOOK_SHARE, random.split());
        // The UUIDs of a trading flow with this seed must not be these.
        traders = new Traders(own, '.', random.split().split());
    }

    void next(FlowRow row) {
        Action action = row.action;
        action.kind = ActionKind.NEW;
        action.timeInForce = TimeInForce.GTC;
        action.account = traders.drawAccount();
        action.instrument = market.drawInstrument();
        action.side = market.drawSide();
        action.quantity = market.drawQuantity();
        action.price = (action.side == Side.BUY ? 1 : LOWEST_OFFER) + random.nextLong(PRICE_LEVELS);
        action.refId.clear();
        traders.sign(row);
    }
}
