package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Ladder;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.orders.CacheLines;
import halyard.orders.SelfTradeMode;
import halyard.orders.TradedValue;
import java.util.Arrays;
import org.agrona.collections.IntArrayQueue;

/**
 * Lists the orders that a large one will meet, in their turn, and sums what it would trade. It changes nothing. A level's queue gives one
 * cache miss at a time, so many levels are walked side by side, each in a lane.
 */
public final class OrdersAhead {
    /** No order has it. */
    private static final int NO_ACCOUNT = 0;

    private static final int LANES = 32;
    private static final int LINES_AN_ORDER = 2;

    /** A list that has held more is dropped, so that one sweep doesn't keep its memory for ever. */
    private static final int MOST_KEPT = 1 << 14;

    private static final class Lane {
        final int number;
        /** Its levels' orders. Each level ends with {@link halyard.book.memory.Slab#NONE}. */
        IntArrayQueue listed = new IntArrayQueue();

        // Of the level that it is in.
        long rank;
        long wanted;
        long left;
        int count;
        int order;
        long at;

        Lane(int number) {
            this.number = number;
        }
    }

    private final RestingOrders resting;
    private final OrderTable orders;
    private final CacheLines lines = new CacheLines(LANES * LINES_AN_ORDER);
    private final Lane[] lanes = new Lane[LANES];
    /** The same lanes, with those that are in a level first. */
    private final Lane[] busyFirst = new Lane[LANES];

    private final TradedValue value = new TradedValue();
    private IntArrayQueue laneOfLevel = new IntArrayQueue();
    private int busy;

    // What is asked.
    private long ladder;
    private long limit;
    private int account;
    private boolean passesOwn;
    private int most;

    // What was found.
    private int count;
    private long quantity;
    private long worstTradedRank;
    private boolean endsAtOwn;
    private boolean isExact;
    private boolean isLarge;

    public OrdersAhead(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
        Arrays.setAll(lanes, Lane::new);
        Arrays.setAll(busyFirst, i -> lanes[i]);
    }

    /** For one side of an uncross. */
    public void list(long makers, long limitRank, long wanted) {
        list(makers, limitRank, wanted, NO_ACCOUNT, SelfTradeMode.CANCEL_INCOMING, Integer.MAX_VALUE);
    }

    /** For an incoming order that may meet so many more. */
    public void list(long makers, long limitRank, long wanted, int taker, SelfTradeMode mode, int meetings) {
        ladder = makers;
        limit = limitRank;
        // A decrement uses up the order as a trade does.
        account = mode == SelfTradeMode.DECREMENT ? NO_ACCOUNT : taker;
        passesOwn = mode == SelfTradeMode.CANCEL_RESTING;
        most = meetings;
        // Other lanes may have passed the level that ends it, and their orders are in the sums.
        if (walk(wanted) > limit) {
            walk(wanted);
        }
        isExact &= mode == SelfTradeMode.CANCEL_INCOMING && count < most;
    }

    /** Takes the next from the list, if any. */
    public int next() {
        while (!laneOfLevel.isEmpty()) {
            int order = lanes[laneOfLevel.peekInt()].listed.pollInt();
            if (order != NONE) {
                return order;
            }
            laneOfLevel.pollInt();
        }
        return NONE;
    }

    /** Whether the order will trade once with each that is listed, and with no other, unless a corridor stops it. The sums then tell how. */
    public boolean isExact() {
        return isExact;
    }

    public int count() {
        return count;
    }

    public long quantity() {
        return quantity;
    }

    public TradedValue value() {
        return value;
    }

    /** Something must have been listed. */
    public long lastPrice() {
        return Ladder.rankOf(ladder, worstTradedRank);
    }

    /** Whether something is left of the order when it comes to one of its own account's. */
    public boolean endsAtOwn() {
        return endsAtOwn;
    }

    public void clear() {
        laneOfLevel = isLarge ? new IntArrayQueue() : laneOfLevel;
        laneOfLevel.clear();
        for (Lane lane : lanes) {
            lane.listed = isLarge ? new IntArrayQueue() : lane.listed;
            lane.listed.clear();
        }
        isLarge = false;
    }

    /** Returns the rank of the last level that it began. */
    private long walk(long wanted) {
        clear();
        count = 0;
        quantity = 0;
        value.setZero();
        worstTradedRank = 0;
        endsAtOwn = false;
        isExact = true;
        long lastRank = 0;
        long left = wanted;
        int level = Ladder.best(ladder);
        do {
            while (busy < LANES && level != NONE && left > 0 && count < most) {
                long at = resting.ladders().at(level);
                if (Node.rank(at) > limit) {
                    break;
                }
                lastRank = Node.rank(at);
                begin(busyFirst[busy++], at, left);
                left = Long.compareUnsigned(Node.quantity(at), left) < 0 ? left - Node.quantity(at) : 0;
                level = resting.ladders().after(at);
            }
        } while (stepAll());
        isLarge = count > MOST_KEPT;
        return lastRank;
    }

    private void begin(Lane lane, long level, long wanted) {
        laneOfLevel.addInt(lane.number);
        lane.rank = Node.rank(level);
        lane.wanted = wanted;
        lane.left = wanted;
        lane.count = 0;
        moveTo(lane, Node.head(level));
    }

    private void moveTo(Lane lane, int order) {
        lane.order = order;
        lane.at = orders.at(order);
        Order.listLines(lane.at, lines);
    }

    /** Returns false if no lane was in a level. */
    private boolean stepAll() {
        int stepping = busy;
        lines.load();
        for (int i = stepping - 1; i >= 0; i--) {
            Lane lane = busyFirst[i];
            if (!step(lane)) {
                end(lane);
                busyFirst[i] = busyFirst[--busy];
                busyFirst[busy] = lane;
            }
        }
        return stepping > 0;
    }

    /** Returns whether the lane goes on in its level. */
    private boolean step(Lane lane) {
        long at = lane.at;
        if (lane.rank > limit) {
            return false;
        }
        if (Order.account(at) != account) {
            long reserve = Order.hasTerms(at) ? resting.terms().reserve(at) : 0;
            isExact &= reserve == 0;
            lane.left -= Order.openQuantity(at) - reserve;
        } else if (!passesOwn) {
            limit = lane.rank;
            endsAtOwn = true;
            return false;
        }
        lane.listed.addInt(lane.order);
        if (++lane.count == most || lane.left <= 0 || Order.next(at) == NONE) {
            return false;
        }
        moveTo(lane, Order.next(at));
        return true;
    }

    private void end(Lane lane) {
        lane.listed.addInt(NONE);
        if (lane.count > 0) {
            long taken = lane.wanted - Math.max(0, lane.left);
            count += lane.count;
            quantity += taken;
            value.add(Ladder.rankOf(ladder, lane.rank), taken);
            worstTradedRank = Math.max(worstTradedRank, lane.rank);
        }
    }
}
