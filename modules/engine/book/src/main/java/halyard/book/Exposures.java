package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What each account has open in each instrument, and has bought less sold there today. Only firms with risk limits are counted, so the
 * others cost neither time nor memory. A row exists while any of its sums is not 0.
 */
final class Exposures {
    static final int MAX_ROWS = 1 << 22;

    private static final int BUCKETS = MAX_ROWS / 2;

    /** The account and the instrument. In a free row it is 0. */
    private static final int KEY = 1;

    private static final int CHAIN_HALF = 0;
    private static final int FIRM_HALF = 1;

    // Three sums of 96 bits: each side's open quantity, and then the position.
    private static final int POSITION = 2;
    private static final int LOW_WORDS = 2;
    private static final int HIGH_HALVES = 10;

    /** As an order's: see {@link OpenViews}. */
    private static final int STAMP_HALF = 13;

    /** One cache line. */
    private static final int WORDS = 8;

    private final OrderTable orders;
    private final FirmOrderCounts orderCounts;
    private final long seed;
    private final Slab rows;
    private final Quota quota = new Quota(MAX_ROWS);
    private final WideSum sum = new WideSum();

    /** By firm: trades from this position on count. */
    private final TreeMap<Integer, Long> countedFrom = new TreeMap<>();

    private final BitSet counted = new BitSet();

    /** Those of them whose open orders are in the rows. Many firms' first limits thus share one look through the orders. */
    private final BitSet summed = new BitSet();

    private final List<View> views = new ArrayList<>();
    private final int[] firstRows = new int[Books.PREFETCH_GROUP];
    private int[] buckets = {};
    private boolean isUsed;
    private boolean areAllSummed = true;
    private int generation;
    private long hash;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Exposures(OrderTable orders, FirmOrderCounts orderCounts, long seed, Pages pages) {
        this.orders = orders;
        this.orderCounts = orderCounts;
        this.seed = seed;
        rows = new Slab(pages);
    }

    void startCounting(int firm, long position) {
        if (!counted.get(firm)) {
            buckets = isUsed ? buckets : new int[BUCKETS];
            isUsed = true;
            areAllSummed = false;
            counted.set(firm);
            countedFrom.put(firm, position);
            hash += Hashing.hash(firm);
        }
    }

    boolean isCounted(int session) {
        return isUsed && counted.get(SessionKey.firm(session));
    }

    /** Whether a firm's trade at this position is in its accounts' positions. */
    boolean counts(int session, long position) {
        return position >= countedFrom.getOrDefault(SessionKey.firm(session), Long.MAX_VALUE);
    }

    void addOpen(long order, long change) {
        if (isUsed && summed.get(SessionKey.firm(Order.session(order)))) {
            add(
                    Order.session(order),
                    key(Order.account(order), Order.instrument(order)),
                    Order.side(order).ordinal(),
                    change >> (Long.SIZE - 1),
                    change);
        }
    }

    void addTrade(int session, int account, int instrument, Side side, long quantity) {
        if (isCounted(session)) {
            long bought = side == Side.BUY ? quantity : -quantity;
            add(session, key(account, instrument), POSITION, bought >> (Long.SIZE - 1), bought);
        }
    }

    /** The long use for a buy, and the short use for a sell. Valid until the next call. */
    WideSum use(int session, int account, int instrument, Side side) {
        sumOpenOrders();
        long at = rows.at(find(session, key(account, instrument)));
        read(at, POSITION);
        if (side == Side.SELL) {
            sum.set(~sum.high, ~sum.low).add(1);
        }
        return sum.add(Memory.getHalf(at, HIGH_HALVES + side.ordinal()), Memory.get(at, LOW_WORDS + side.ordinal()));
    }

    /** Whether an order would need a row that its firm can't have. */
    boolean lacksRoomFor(Action action) {

        sumOpenOrders();
        return quota.isUsedUpBy(action.session) && find(action.session, key(action.account, action.instrument)) == NONE;
    }

    void prefetch(Action[] actions, int count) {
        if (!isUsed) {
            return;
        }
        for (int i = 0; i < count; i++) {
            firstRows[i] = buckets[bucketOf(key(actions[i].account, actions[i].instrument))];
        }
        long keys = 0;
        for (int i = 0; i < count; i++) {
            keys += rows.get(firstRows[i], KEY);
        }
        loaded = keys;
    }

    void endDay(long position) {
        countedFrom.replaceAll((firm, earlier) -> position);
        for (int row = rows.after(NONE, WORDS); row != NONE; row = rows.after(row, WORDS)) {
            long at = rows.at(row);
            if (hasPosition(at)) {
                read(at, POSITION).set(~sum.high, ~sum.low).add(1);
                add(sessionOf(at), Memory.get(at, KEY), POSITION, sum.high, sum.low);
            }
        }
    }

    /** Covers the firms and the positions. */
    long hash() {
        return hash;
    }

    void writeFirms(ByteWriter out) {
        out.writeVarLong(countedFrom.size());
        countedFrom.forEach((firm, position) -> {
            out.writeVarLong(firm);
            out.writeVarLong(position);
        });
    }

    void readFirms(ByteReader in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            startCounting(in.readVarInt() & SessionKey.MAX_FIRM, in.readVarLong());
        }
    }

    void restore(AccountPosition position) {
        add(
                SessionKey.of(position.firm(), 0),
                key(position.account(), position.instrument()),
                POSITION,
                position.highWord(),
                position.lowWord());
    }

    PositionView view(Consumer<AccountPosition> consumer) {
        var view = new View(consumer, ++generation);
        views.add(view);
        return view;
    }

    void sumOpenOrders() {
        if (areAllSummed) {
            return;
        }
        var lacking = (BitSet) counted.clone();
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
        int row = found != NONE ? found : create(session, key);
        long at = rows.at(row);
        if (which == POSITION) {
            for (int i = 0; i < views.size(); i++) {
                views.get(i).deliver(row);
            }
            Memory.setHalf(at, STAMP_HALF, generation);
            hash += low * (Hashing.hash(key) | 1);
        }
        read(at, which).add(high, low);
        Memory.setHalf(at, HIGH_HALVES + which, (int) sum.high);
        Memory.set(at, LOW_WORDS + which, sum.low);
        if (isZero(at, Side.BUY.ordinal()) && isZero(at, Side.SELL.ordinal()) && isZero(at, POSITION)) {
            remove(row, at);
        }
    }

    private int find(int session, long key) {
        int row = isUsed ? buckets[bucketOf(key)] : NONE;
        while (row != NONE
                && (rows.get(row, KEY) != key || Memory.getHalf(rows.at(row), FIRM_HALF) != SessionKey.firm(session))) {
            row = Memory.getHalf(rows.at(row), CHAIN_HALF);
        }
        return row;
    }

    /** The sums of a free row are 0. */
    private int create(int session, long key) {
        int row = rows.allocate(WORDS);
        long at = rows.at(row);
        Memory.setHalf(at, CHAIN_HALF, buckets[bucketOf(key)]);
        Memory.setHalf(at, FIRM_HALF, SessionKey.firm(session));
        Memory.set(at, KEY, key);
        buckets[bucketOf(key)] = row;
        quota.count(session, 1);
        return row;
    }

    private void remove(int row, long at) {
        int bucket = bucketOf(Memory.get(at, KEY));
        int next = Memory.getHalf(at, CHAIN_HALF);
        if (buckets[bucket] == row) {
            buckets[bucket] = next;
        } else {
            long before = rows.at(buckets[bucket]);
            while (Memory.getHalf(before, CHAIN_HALF) != row) {
                before = rows.at(Memory.getHalf(before, CHAIN_HALF));
            }
            Memory.setHalf(before, CHAIN_HALF, next);
        }
        quota.count(sessionOf(at), -1);
        Memory.set(at, KEY, 0);
        rows.free(row, WORDS);
    }

    private WideSum read(long at, int which) {
        return sum.set(Memory.getHalf(at, HIGH_HALVES + which), Memory.get(at, LOW_WORDS + which));
    }

    private int bucketOf(long key) {
        return (int) Hashing.hash(Hashing.hash(key ^ seed)) & (BUCKETS - 1);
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
