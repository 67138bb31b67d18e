package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;

/** Again and again, piles up orders on one side of a book, and then takes them all with one order. */
final class Sweeps implements Overlay {
    private static final int ORDERS = 100_000;
    /** The pause lets the last of the pile arrive, even from West. */
    private static final double PILE_UNTIL = 0.7;

    private static final double SWEEP_AT = 0.8;
    // Behind all trading orders, and ahead of a fill's.
    private static final int LOWEST_BID = 6_000;
    private static final int LOWEST_OFFER = 60_000;
    private static final int PRICE_LEVELS = 100;

    enum Rhythm {
        SLOW(5_000_000, ORDERS),
        /** Any 3 s hold a whole pile's sweep, and a smaller one. */
        QUICK(1_500_000, 1_000);

        private final long cycleMicros;
        /** Every second pile is drawn from this many orders up. */
        private final int fewestOrders;

        Rhythm(long cycleMicros, int fewestOrders) {
            this.cycleMicros = cycleMicros;
            this.fewestOrders = fewestOrders;
        }
    }

    private final Rhythm rhythm;
    private final Traders traders;
    private final SplittableRandom random;
    /** Every part of the flow draws the same books from it. */
    private final Market books;

    private final SplittableRandom sizes;
    private final long cycleMicros;
    private final int part;
    private final int parts;
    private final int sweeper;
    private final boolean sweeps;
    private long cycle = -1;
    private int instrument;
    private Side side = Side.BUY;
    private int pile;
    private int piled;
    private boolean swept;

    Sweeps(Rhythm rhythm, Profile whole, int part, int parts, Traders traders, SplittableRandom random) {
        this.rhythm = rhythm;
        this.part = part;
        this.parts = parts;
        this.traders = traders;
        this.random = random;
        books = new Market(whole, whole.hotShare(), new SplittableRandom(whole.seed()));
        cycleMicros = Math.max(1, Math.min(rhythm.cycleMicros, (long) (whole.seconds() * 1e6)));
        sizes = new SplittableRandom(whole.seed()).split();
        sweeper = whole.scope().lastAccount();
        sweeps = part == 0;
    }

    @Override
    public boolean takes(FlowRow row) {
        for (; cycle < row.timeMicros / cycleMicros; cycle++) {
            instrument = books.drawInstrument();
            side = books.drawSide();
            pile = ((cycle % 2 == 0 ? sizes.nextInt(rhythm.fewestOrders, ORDERS + 1) : ORDERS) + part) / parts;
            piled = 0;
            swept = !sweeps;
        }
        double progress = (double) (row.timeMicros - cycle * cycleMicros) / cycleMicros;
        int lowest = side == Side.BUY ? LOWEST_BID : LOWEST_OFFER;
        if (progress >= SWEEP_AT && !swept) {
            swept = true;
            long limit = side == Side.BUY ? lowest : lowest + PRICE_LEVELS;
            enter(row, sweeper, side.opposite(), TimeInForce.IOC, limit, Action.MAX_QUANTITY);
            return true;
        }
        // At most half of the rows, so a slow flow has smaller piles. They are due a little early, to be whole in time.
        if (progress >= PILE_UNTIL
                || piled >= pile * Math.min(1, progress / (0.9 * PILE_UNTIL))
                || random.nextBoolean()) {
            return false;
        }
        int account = traders.drawAccount();
        if (account == sweeper) {
            return false;
        }
        piled++;
        enter(row, account, side, TimeInForce.GTC, lowest + random.nextLong(PRICE_LEVELS), 1 + random.nextLong(100));
        return true;
    }

    private void enter(FlowRow row, int account, Side orderSide, TimeInForce timeInForce, long price, long quantity) {
        Action action = row.action;
        action.kind = ActionKind.NEW;
        action.account = account;
        action.instrument = instrument;
        action.side = orderSide;
        action.timeInForce = timeInForce;
        action.price = price;
        action.quantity = quantity;
        action.refId.clear();
        traders.sign(row);
    }
}
