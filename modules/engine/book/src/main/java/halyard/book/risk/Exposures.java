package halyard.book.risk;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.Hashing;
import halyard.book.memory.Memory;
import halyard.book.memory.Pages;
import halyard.book.memory.RowIndex;
import halyard.book.memory.Slab;
import halyard.book.records.FirmOrderCounts;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * What each account has open in each instrument, and has bought less sold there today. Open orders are summed only for firms with
 * risk limits, and trades for the {@link CountedFirms}. A row exists while any of its sums is not 0.
 *
 * <p>No order depends on the position of a firm without limits, so those trades are queued, and posted together to share their cache
 * misses. Whatever could tell the difference posts them first.
 */
public final class Exposures {
    /** Half of what a slab can hold. */
    private static final int MAX_ROWS = 1 << 27;

    private static final int MAX_ROWS_BEFORE_LEVEL_7 = 1 << 22;

    /** The account and the instrument. In a free row it is 0. */
    private static final int KEY = RowIndex.KEY;

    /** In a key, above every instrument: the row is that of a {@link MarketControl.Recount}, and no limit reads it. */
    private static final long ASIDE = 1 << 30;

    private static final int FIRM_HALF = 1;

    // Three sums of 96 bits: each side's open quantity, and then the position.
    private static final int POSITION = 2;
    private static final int LOW_WORDS = 2;
    private static final int HIGH_HALVES = 10;

    /** As an order's: see {@link halyard.book.resting.OpenViews}. */
    private static final int STAMP_HALF = 13;

    /** One cache line. */
    private static final int WORDS = 8;

    private final OrderTable orders;
    private final FirmOrderCounts orderCounts;
    private final CountedFirms firms;
    private final Slab rows;
    private final RowIndex index;
    private final Quota quota = new Quota(MAX_ROWS);
    private final WideSum sum = new WideSum();

    /** The firms whose open orders are in the rows. Many firms' first limits thus share one look through the orders. */
    private final BitSet summed = new BitSet();

    private final List<View> views = new ArrayList<>();
    private final long[] prefetchedKeys = new long[RowIndex.MAX_WARMED];
    private final long[] queuedKeys = new long[RowIndex.MAX_WARMED];
    private final long[] queuedBought = new long[RowIndex.MAX_WARMED];
    private final int[] queuedFirms = new int[RowIndex.MAX_WARMED];
    private int queued;
    private boolean areAllSummed = true;
    private int generation;
    private long hash;

    public Exposures(OrderTable orders, FirmOrderCounts orderCounts, CountedFirms firms, long seed, Pages pages) {
        this.orders = orders;
        this.orderCounts = orderCounts;
        this.firms = firms;
        rows = new Slab(pages);
        index = new RowIndex(rows, seed, pages);
    }

    public void countEveryFirmFrom(long position) {
        firms.countEveryFirmFrom(position);
    }

    /** A limit can't hold if its firm's day is unknown. One that limits nothing is taken, and leaves the day unknown. */
    public boolean canEnforce(MarketControl.LimitRisk row) {
        post();
        MarketControl.RiskLimit limit = row.limit();
        return limit == null
                || !firms.hasLapsed(row.firm())
                || Math.min(limit.maxLong(), limit.maxShort()) == MarketControl.UNLIMITED;
    }

    public void onLimit(int firm, long position) {
        post();
        if (!firms.isLimited(firm)) {
            dropLapsedPositionsOf(firm);
            firms.onFirstLimit(firm, position);
            areAllSummed = false;
        }
    }

    public boolean isLimited(int session) {
        return firms.isLimited(SessionKey.firm(session));
    }

    public void addOpen(long order, long change) {
        if (summed.get(SessionKey.firm(Order.session(order)))) {
            add(
                    Order.session(order),
                    key(Order.account(order), Order.instrument(order)),
                    Order.side(order).ordinal(),
                    change >> (Long.SIZE - 1),
                    change);
        }
    }

    public void addTrade(int session, int account, int instrument, Side side, long quantity) {
        int firm = SessionKey.firm(session);
        long bought = side == Side.BUY ? quantity : -quantity;
        if (firms.isLimited(firm) || firms.isRecounting()) {
            addTradeAtOnce(firm, key(account, instrument), bought);
        } else if (firms.countsNow(firm)) {
            queuedKeys[queued] = key(account, instrument);
            queuedBought[queued] = bought;
            queuedFirms[queued++] = firm;
            if (queued == queuedKeys.length) {
                post();
            }
        }
    }

    private void addTradeAtOnce(int firm, long key, long bought) {
        if (firms.countsNow(firm)) {
            addBought(firm, key, bought);
        }
        if (firms.recounts(firm)) {
            addBought(firm, key | ASIDE, bought);
        }
    }

    private void post() {
        int count = queued;
        queued = 0;
        index.warm(queuedKeys, count);
        for (int i = 0; i < count; i++) {
            addBought(queuedFirms[i], queuedKeys[i], queuedBought[i]);
        }
    }

    public void undoTrade(MarketControl.Bust bust, MarketControl.Party party, Side side) {
        post();
        int firm = SessionKey.firm(party.session());
        long key = key(party.account(), bust.instrument());
        long sold = side == Side.BUY ? -bust.quantity() : bust.quantity();
        if (firms.countedTradeAt(firm, bust.position())) {
            addBought(firm, key, sold);
        }
        if (firms.recountsTradeAt(firm, bust.position())) {
            addBought(firm, key | ASIDE, sold);
        }
    }

    /** Returns false if it declines the step. */
    public boolean recount(MarketControl.Recount step) {
        post();
        if (step instanceof MarketControl.BeginRecount begin && firms.needsRecountOf(begin.firm())) {
            dropRecount();
            dropLapsedPositionsOf(begin.firm());
            firms.beginRecount(begin);
        } else if (!firms.isRecounting(step.id())) {
            return false;
        } else if (step instanceof MarketControl.AddToRecount part) {
            if (!firms.recounts(part.firm())) {
                return false;
            }
            addBought(part.firm(), key(part.account(), part.instrument()) | ASIDE, part.bought());
        } else {
            adoptRecount();
        }
        return true;
    }

    private void dropRecount() {
        if (firms.isRecounting()) {
            clearPositions(Exposures::isAside);
            firms.dropRecount();
        }
    }

    private void adoptRecount() {
        clearPositions(at -> !isAside(at) && firms.recounts(Memory.getHalf(at, FIRM_HALF)));
        firms.adoptRecount();
        areAllSummed = false;
        for (int row = rows.after(NONE, WORDS); row != NONE; row = rows.after(row, WORDS)) {
            long at = rows.at(row);
            if (isAside(at)) {
                int session = sessionOf(at);
                long key = Memory.get(at, KEY) & ~ASIDE;
                long high = read(at, POSITION).high;
                long low = sum.low;
                clearPosition(at);
                add(session, key, POSITION, high, low);
            }
        }
    }

    private void addBought(int firm, long key, long bought) {
        int session = SessionKey.of(firm, 0);
        int row = find(session, key);
        if (!firms.sharesRoom(firm) || (!firms.hasLapsed(firm) && (row != NONE || firms.admitsRowOf(firm)))) {
            addTo(row != NONE ? row : create(session, key), POSITION, bought >> (Long.SIZE - 1), bought);
        }
    }

    /** The long use for a buy, and the short use for a sell. Valid until the next call. */
    public WideSum use(int session, int account, int instrument, Side side) {
        sumOpenOrders();
        long at = rows.at(isLimited(session) ? find(session, key(account, instrument)) : NONE);
        read(at, POSITION);
        if (side == Side.SELL) {
            sum.set(~sum.high, ~sum.low).add(1);
        }
        return sum.add(Memory.getHalf(at, HIGH_HALVES + side.ordinal()), Memory.get(at, LOW_WORDS + side.ordinal()));
    }

    /** Whether an order would need a row that its firm can't have. */
    public boolean lacksRoomFor(Action action) {
        sumOpenOrders();
        int withheld = firms.hasLevelToCountEveryFirm() ? 0 : MAX_ROWS - MAX_ROWS_BEFORE_LEVEL_7;
        if (!quota.isUsedUpBy(action.session, withheld + queued)) {
            return false;
        }
        post();
        return quota.isUsedUpBy(action.session, withheld)
                && find(action.session, key(action.account, action.instrument)) == NONE;
    }

    public void prefetch(Action[] actions, int count) {
        if (summed.isEmpty()) {
            return;
        }
        for (int i = 0; i < count; i++) {
            prefetchedKeys[i] = key(actions[i].account, actions[i].instrument);
        }
        index.warm(prefetchedKeys, count);
    }

    public void endDay(long position) {
        post();
        dropRecount();
        firms.endDay(position);
        clearPositions(at -> true);
    }

    /** They are out of date, and hold shared room. */
    private void dropLapsedPositionsOf(int firm) {
        if (firms.hasLapsed(firm) && !firms.isLimited(firm)) {
            clearPositions(at -> !isAside(at) && Memory.getHalf(at, FIRM_HALF) == firm);
        }
    }

    private void clearPositions(LongPredicate takesRowAt) {
        for (int row = rows.after(NONE, WORDS); row != NONE; row = rows.after(row, WORDS)) {
            long at = rows.at(row);
            if (hasPosition(at) && takesRowAt.test(at)) {
                clearPosition(at);
            }
        }
    }

    private void clearPosition(long at) {
        read(at, POSITION).set(~sum.high, ~sum.low).add(1);
        add(sessionOf(at), Memory.get(at, KEY), POSITION, sum.high, sum.low);
    }

    /** Covers the firms and the positions. */
    public long hash() {
        post();
        return hash + firms.hash();
    }

    public void writeFirms(ByteWriter out) {
        post();
        firms.write(out);
    }

    public void readFirms(ByteReader in) {
        firms.read(in);
        areAllSummed = false;
    }

    public void restore(AccountPosition position) {
        add(
                SessionKey.of(position.firm(), 0),
                key(position.account(), position.instrument()),
                POSITION,
                position.highWord(),
                position.lowWord());
    }

    public PositionView view(Consumer<AccountPosition> consumer) {
        post();
        var view = new View(consumer, ++generation);
        views.add(view);
        return view;
    }

    public void sumOpenOrders() {
        if (areAllSummed) {
            return;
        }
        BitSet lacking = firms.limited();
        lacking.andNot(summed);
        summed.or(lacking);
        areAllSummed = true;
        long left = lacking.stream().mapToLong(orderCounts::of).sum();
        for (int order = orders.recordAfter(NONE); left > 0; order = orders.recordAfter(order)) {
            long at = orders.at(order);
            if (!OrderTable.isFree(at) && lacking.get(SessionKey.firm(Order.session(at)))) {
                addOpen(at, Order.openQuantity(at));
                left--;
            }
        }
    }

    private void add(int session, long key, int which, long high, long low) {
        int found = find(session, key);
        addTo(found != NONE ? found : create(session, key), which, high, low);
    }

    private void addTo(int row, int which, long high, long low) {
        long at = rows.at(row);
        if (which == POSITION) {
            for (int i = 0; i < views.size(); i++) {
                views.get(i).deliver(row);
            }
            Memory.setHalf(at, STAMP_HALF, generation);
            hash += low * (Hashing.hash(Memory.get(at, KEY)) | 1);
        }
        read(at, which).add(high, low);
        Memory.setHalf(at, HIGH_HALVES + which, (int) sum.high);
        Memory.set(at, LOW_WORDS + which, sum.low);
        if (isZero(at, Side.BUY.ordinal()) && isZero(at, Side.SELL.ordinal()) && isZero(at, POSITION)) {
            remove(row, at);
        }
    }

    private int find(int session, long key) {
        int row = index.first(key);
        while (row != NONE && Memory.getHalf(rows.at(row), FIRM_HALF) != SessionKey.firm(session)) {
            row = index.next(key);
        }
        return row;
    }

    /** The sums of a free row are 0. */
    private int create(int session, long key) {
        int row = rows.allocate(WORDS);
        long at = rows.at(row);
        Memory.setHalf(at, FIRM_HALF, SessionKey.firm(session));
        Memory.set(at, KEY, key);
        index.add(row);
        firms.countRows(SessionKey.firm(session), 1);
        quota.count(session, 1);
        return row;
    }

    private void remove(int row, long at) {
        index.remove(row);
        firms.countRows(Memory.getHalf(at, FIRM_HALF), -1);
        quota.count(sessionOf(at), -1);
        Memory.set(at, KEY, 0);
        rows.free(row, WORDS);
    }

    private WideSum read(long at, int which) {
        return sum.set(Memory.getHalf(at, HIGH_HALVES + which), Memory.get(at, LOW_WORDS + which));
    }

    private static boolean isAside(long at) {
        return (Memory.get(at, KEY) & ASIDE) != 0;
    }

    private static boolean hasPosition(long at) {
        return !isZero(at, POSITION);
    }

    private static boolean isZero(long at, int which) {
        return (Memory.get(at, LOW_WORDS + which) | Memory.getHalf(at, HIGH_HALVES + which)) == 0;
    }

    private static int sessionOf(long at) {
        return SessionKey.of(Memory.getHalf(at, FIRM_HALF), 0);
    }

    private static long key(int account, int instrument) {
        return (long) account << Integer.SIZE | instrument;
    }

    private final class View implements PositionView {
        private final Consumer<AccountPosition> consumer;
        private final int ownGeneration;
        private int next = rows.after(NONE, WORDS);

        View(Consumer<AccountPosition> consumer, int ownGeneration) {
            this.consumer = consumer;
            this.ownGeneration = ownGeneration;
        }

        @Override
        public boolean advance(int budget) {
            for (int i = 0; i < budget && next != NONE; i++, next = rows.after(next, WORDS)) {
                deliver(next);
            }
            if (next == NONE) {
                views.remove(this);
            }
            return next == NONE;
        }

        void deliver(int row) {
            long at = rows.at(row);
            if (next != NONE && row >= next && hasPosition(at) && Memory.getHalf(at, STAMP_HALF) < ownGeneration) {
                long key = Memory.get(at, KEY);
                consumer.accept(new AccountPosition(
                        Memory.getHalf(at, FIRM_HALF),
                        (int) (key >>> Integer.SIZE),
                        (int) key,
                        Memory.getHalf(at, HIGH_HALVES + POSITION),
                        Memory.get(at, LOW_WORDS + POSITION)));
            }
        }
    }
}
