package halyard.node;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Random actions of every kind and ID style, priced so that orders rest, trade and sweep. */
final class WarmUpFlow {
    static final int INSTRUMENTS = 32;
    static final int ACCOUNTS = 200;

    private static final int FIRST_TEXT_SESSION = 100;
    private static final int KEPT = 2048;

    /** Plain orders' code is compiled by then, with no regard for the others. */
    static final int ROUND_OF_TERMS = 2;

    static final long MIDDLE_PRICE = 10_000;
    private static final ActionKind[] CHANGES = {
        ActionKind.CANCEL, ActionKind.CANCEL, ActionKind.CANCEL, ActionKind.REDUCE, ActionKind.REPLACE
    };
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();

    private final SplittableRandom random = new SplittableRandom();
    private final Action[] firstOrders = blanks();
    private final Action[] lastOrders = blanks();
    private final Action[] lastActions = blanks();
    private long orders;
    private long actions;
    private long ids;
    private int textLogons;
    private int rounds;

    /** The last entry of the mass quote that is under way, if its instrument isn't the last. */
    private final Action quoted = new Action();

    void beginRound() {
        rounds++;
    }

    /** Every other one has been here before, and gets a replay. */
    int nextTextSession() {
        return FIRST_TEXT_SESSION + textLogons++ / 2;
    }

    /** Returns whether it is a resubmission. */
    boolean next(Action action) {
        if (quoted.instrument > 0 && quoted.instrument < INSTRUMENTS) {
            quoted.instrument++;
            action.set(quoted);
            return false;
        }
        int dice = orders < KEPT ? 99 : random.nextInt(100);
        if (dice < 6) {
            // The first orders' IDs are on disk within seconds.
            action.set(any(dice < 2 ? firstOrders : lastActions));
            return true;
        }
        if (dice < 50) {
            change(action, dice < 7 ? firstOrders : lastOrders);
        } else {
            order(action);
        }
        lastActions[(int) (actions++ % KEPT)].set(action);
        return false;
    }

    private void order(Action action) {
        action.kind = ActionKind.NEW;
        action.account = 1 + random.nextInt(ACCOUNTS);
        action.instrument = random.nextInt(3) == 0 ? 1 : 1 + random.nextInt(INSTRUMENTS);
        if (rounds == ROUND_OF_TERMS) {
            action.instrument = random.nextInt(WarmUpMarket.FIRST_INSTRUMENT, INSTRUMENTS + 1);
        }
        action.clientId.setText(newId(action.account));
        action.refId.clear();
        action.clearTerms();
        action.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        action.timeInForce =
                random.nextInt(3) == 0 ? TIMES_IN_FORCE[random.nextInt(TIMES_IN_FORCE.length)] : TimeInForce.GTC;
        boolean market = !action.timeInForce.isPostOnly() && random.nextInt(50) == 0;
        action.price = market ? Action.MARKET_PRICE : price(action.side);
        action.quantity = 1 + random.nextLong(market && random.nextInt(20) == 0 ? 20_000 : 200);
        if (orders > 0
                && action.instrument >= WarmUpMarket.FIRST_INSTRUMENT
                && action.timeInForce == TimeInForce.GTC
                && !market
                && (rounds == ROUND_OF_TERMS || random.nextBoolean())) {
            WarmUpMarket.addTerms(action, random);
            if (rounds == ROUND_OF_TERMS && action.isQuote()) {
                action.instrument = WarmUpMarket.FIRST_INSTRUMENT;
                quoted.set(action);
            }
        }
        if (orders < KEPT) {
            firstOrders[(int) orders].set(action);
        }
        lastOrders[(int) (orders++ % KEPT)].set(action);
    }

    private void change(Action action, Action[] targets) {
        action.set(any(targets));
        action.clearTerms();
        action.kind = CHANGES[random.nextInt(CHANGES.length)];
        if (random.nextInt(20) == 0) {
            action.refId.setText(newId(action.account)); // No order has had it.
        } else {
            action.refId.set(action.clientId);
        }
        action.clientId.setText(newId(action.account));
        action.price = action.hasPrice() ? price(action.side) : 0;
        action.quantity = action.hasQuantity() ? 1 + random.nextInt(100) : 0;
        action.side = Side.BUY;
        action.timeInForce = TimeInForce.GTC;
    }

    /** Mostly near the middle and on its own side of it, and now and then across it or deep in the book. */
    private long price(Side side) {
        int behind = random.nextInt(-3, random.nextInt(10) == 0 ? 2000 : 20);
        return side == Side.BUY ? MIDDLE_PRICE - behind : MIDDLE_PRICE + behind;
    }

    /** Each account keeps to one style, as a real one does. */
    private String newId(int account) {
        ids++;
        return switch (account % 8) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> new UUID(random.nextLong(), random.nextLong()).toString().toUpperCase(Locale.ROOT);
            case 2 -> Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX) + "x";
            case 3 -> Long.toString(ids);
            case 4 -> "a-long-prefix-of-a-desk-" + ids;
            default -> "o" + account + "-" + ids;
        };
    }

    private Action any(Action[] from) {
        return from[random.nextInt(KEPT)];
    }

    private static Action[] blanks() {
        return Stream.generate(Action::new).limit(KEPT).toArray(Action[]::new);
    }
}
