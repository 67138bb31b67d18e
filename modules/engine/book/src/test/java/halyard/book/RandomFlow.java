package halyard.book;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Well-formed actions with fresh IDs that crowd a few accounts, instruments and prices, so that the rules collide. */
final class RandomFlow {
    static final int INSTRUMENTS = 3;
    static final int ACCOUNTS = 6;
    /** Half of the actions are of these first firms. */
    private static final int FIRMS = 3;

    private final SplittableRandom random;
    private final List<Action> orders = new ArrayList<>();
    private final long[] prices;
    private final long maxQuantity;
    private final int newPercent;
    private int idCount;

    RandomFlow(long seed) {
        random = new SplittableRandom(seed);
        int count = 1 << random.nextInt(1, 9);
        long width = 1L << random.nextInt(1, 50);
        long low = random.nextLong(1, Action.MAX_PRICE - width);
        prices = random.longs(count, low, low + width).sorted().toArray();
        if (random.nextBoolean()) {
            prices[0] = 1;
            prices[count - 1] = Action.MAX_PRICE;
        }
        maxQuantity = random.nextInt(4) == 0 ? Action.MAX_QUANTITY : 12;
        newPercent = random.nextInt(35, 80);
    }

    Action next() {
        var action = new Action();
        action.session = random.nextInt(Integer.MAX_VALUE);
        if (action.session % 2 == 0) {
            action.session = SessionKey.of(1 + action.session / 2 % FIRMS, SessionKey.number(action.session));
        }
        action.clientId.setText(nextId());
        action.quantity = 1 + random.nextLong(maxQuantity);
        action.reservation = random.nextInt(20) == 0;
        if (orders.isEmpty() || random.nextInt(100) < newPercent) {
            makeNew(action);
        } else {
            makeAmendment(action);
        }
        return action;
    }

    /** Mostly one that lifts a restriction, so that the books go on trading. */
    Setting nextSetting() {
        int instrument = 1 + random.nextInt(INSTRUMENTS);
        boolean lifts = random.nextInt(3) > 0;
        return switch (random.nextInt(3)) {
            case 0 ->
                new Setting.Trading(
                        instrument, lifts ? TradingState.OPEN : TradingState.values()[random.nextInt(1, 3)]);
            case 1 ->
                lifts
                        ? Setting.Limits.widest(instrument)
                        : new Setting.Limits(
                                instrument,
                                1 + random.nextLong(maxQuantity),
                                prices[random.nextInt(prices.length / 2)],
                                prices[random.nextInt(prices.length / 2, prices.length)],
                                random.nextInt(4) > 0);
            default -> new Setting.Block(1 + random.nextInt(FIRMS), !lifts);
        };
    }

    private void makeNew(Action action) {
        action.account = 1 + random.nextInt(ACCOUNTS);
        action.instrument = 1 + random.nextInt(INSTRUMENTS);
        action.side = Side.values()[random.nextInt(2)];
        action.timeInForce = random.nextBoolean()
                ? TimeInForce.GTC
                : TimeInForce.values()[random.nextInt(TimeInForce.values().length)];
        if (action.timeInForce == TimeInForce.FOK) {
            action.quantity = Math.min(action.quantity * random.nextInt(1, 5), Action.MAX_QUANTITY);
        }
        boolean market = !action.timeInForce.isPostOnly() && random.nextInt(20) == 0;
        action.price = market ? Action.MARKET_PRICE : price(action.side);
        orders.add(action);
    }

    private void makeAmendment(Action action) {
        Action order = orders.get(orders.size() - 1 - random.nextInt(Math.min(orders.size(), 8 << random.nextInt(6))));
        action.kind = ActionKind.values()[random.nextInt(1, 4)];
        action.account = random.nextInt(20) == 0 ? 1 + random.nextInt(ACCOUNTS) : order.account;
        action.instrument = random.nextInt(20) == 0 ? 1 + random.nextInt(INSTRUMENTS) : order.instrument;
        action.refId.set(order.clientId);
        action.reservation = action.kind == ActionKind.CANCEL && random.nextInt(10) == 0;
        if (action.reservation) {
            action.refId.setText(nextId());
        }
        action.price = order.price != Action.MARKET_PRICE && random.nextBoolean() ? order.price : price(order.side);
    }

    /** Mostly on the side's own half, so that books grow deep. */
    private long price(Side side) {
        int half = prices.length / 2;
        boolean low = (side == Side.BUY) == (random.nextInt(6) > 0);
        return prices[(low ? 0 : half) + random.nextInt(half)];
    }

    private String nextId() {
        idCount++;
        return switch (random.nextInt(3)) {
            case 0 -> "c" + idCount;
            case 1 -> new UUID(random.nextLong(), idCount).toString();
            default -> "x".repeat(random.nextInt(12, 31)) + idCount + "y";
        };
    }
}
