package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;

/**
 * Flow like a real venue's. Each row comes back to an order whose time is up, or else makes a new one. Every order that
 * can rest is cancelled in the end, filled or not, so books stay bounded whatever the venue matched.
 */
final class TradingFlow implements FlowSource {
    // Shares of the new orders.
    private static final double IOC_BELOW = 0.042;
    private static final double FOK_BELOW = 0.047;
    private static final double MARKET_BELOW = 0.052;
    private static final double POST_BELOW = 0.065;

    // Shares of the returns to an order.
    private static final double REPLACE_BELOW = 0.172;
    private static final double REDUCE_BELOW = 0.182;

    private static final int LONGEST_WAIT_SECONDS = 10;
    private static final Distribution WAIT_SECONDS = Distribution.through(
            new double[] {0, 10, 25, 50, 75, 90, 100},
            new double[] {0.0002, 0.002, 0.03, 0.2, 0.8, 2.5, LONGEST_WAIT_SECONDS});
    private static final Distribution TICKS_FROM_MID =
            Distribution.through(new double[] {0, 28, 50, 90, 99, 100}, new double[] {1, 3, 9, 70, 170, 400});
    private static final int TAKER_REACH_TICKS = 50;
    /** Above this rate orders live for fewer seconds, so that memory stays the same. */
    private static final int MAX_LIFETIME_RATE = Profile.SPIKE_RATE;

    private static final int SPARE_ORDERS = 64;

    private final SplittableRandom random;
    private final Pacer pacer;
    private final Market market;
    private final Traders traders;
    private final LiveOrders liveOrders;
    private final long hotChangeRow;
    private final int parts;
    private int othersRows;
    private long rows;

    /** The parts of a profile take its times in turn and share its hot instruments. Each has its own orders and IDs. */
    TradingFlow(Profile profile, int part, int parts) {
        this.parts = parts;
        othersRows = part;
        Profile own = profile.ofPart(part);
        pacer = new Pacer(profile.phases(), new SplittableRandom(profile.seed()).split());
        random = new SplittableRandom(own.seed());
        market = new Market(profile, profile.hotShare(), random.split().split());
        traders = new Traders(own, random.split());
        int rate = lifetimeRate(profile.peak().rate());
        liveOrders = new LiveOrders(rate + SPARE_ORDERS, rate * LONGEST_WAIT_SECONDS);
        hotChangeRow = profile.rowsBeforeMidPeak() / parts;
    }

    @Override
    public boolean next(FlowRow row) {
        for (int i = 0; i <= othersRows; i++) {
            if (!pacer.next(row)) {
                return false;
            }
        }
        othersRows = parts - 1;
        if (rows++ == hotChangeRow) {
            market.changeHotInstrument();
        }
        row.action.timeInForce = TimeInForce.GTC;
        if (liveOrders.takeDue(rows, row.action)) {
            revisit(row);
        } else {
            enter(row);
        }
        return true;
    }

    private void enter(FlowRow row) {
        Action action = row.action;
        action.kind = ActionKind.NEW;
        action.account = traders.drawAccount();
        action.instrument = market.drawInstrument();
        action.side = market.drawSide();
        action.quantity = market.drawQuantity();
        action.refId.clear();
        traders.sign(row);
        double choice = random.nextDouble();
        if (choice < MARKET_BELOW) {
            action.timeInForce = choice >= IOC_BELOW && choice < FOK_BELOW ? TimeInForce.FOK : TimeInForce.IOC;
            action.price = choice < FOK_BELOW ? priceBehindMid(row, -TAKER_REACH_TICKS) : Action.MARKET_PRICE;
        } else {
            action.timeInForce = choice < POST_BELOW ? TimeInForce.POST : TimeInForce.GTC;
            action.price = drawPassivePrice(row);
            comeBackLater(action.clientId, action);
        }
    }

    private void revisit(FlowRow row) {
        Action action = row.action;
        traders.sign(row);
        double choice = random.nextDouble();
        if (choice < REPLACE_BELOW) {
            action.kind = ActionKind.REPLACE;
            if (random.nextInt(4) == 0) {
                action.quantity = market.drawQuantity();
            } else {
                action.price = drawPassivePrice(row);
            }
            comeBackLater(action.refId, action);
        } else if (choice < REDUCE_BELOW && action.quantity > 1) {
            action.kind = ActionKind.REDUCE;
            long cut = action.quantity / 2;
            action.quantity -= cut;
            comeBackLater(action.refId, action);
            action.quantity = cut;
            action.price = 0;
        } else {
            action.kind = ActionKind.CANCEL;
            action.quantity = 0;
            action.price = 0;
        }
        action.side = Side.BUY;
    }

    /** The wait is counted in rows, so that a burst has the same mix as the rest. */
    private void comeBackLater(ClientId name, Action action) {
        long waitRows = (long) (WAIT_SECONDS.draw(random) * lifetimeRate(pacer.rate()));
        liveOrders.add(name, action, rows + waitRows);
    }

    private int lifetimeRate(int rate) {
        return Math.max(1, Math.min(rate, MAX_LIFETIME_RATE) / parts);
    }

    private long drawPassivePrice(FlowRow row) {
        return priceBehindMid(row, (long) TICKS_FROM_MID.draw(random));
    }

    private static long priceBehindMid(FlowRow row, long ticks) {
        return Market.mid(row.action.instrument, row.timeMicros) + (row.action.side == Side.BUY ? -ticks : ticks);
    }
}
