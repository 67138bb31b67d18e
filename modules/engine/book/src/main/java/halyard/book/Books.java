package halyard.book;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.OpenOrder;
import halyard.orders.Result;
import halyard.orders.Rules;
import java.lang.ref.Reference;
import java.util.function.Consumer;

/** All the order books of one shard. Deterministic, for one thread, and free of garbage once it has grown. */
@SuppressWarnings(
        "ReachabilityFenceUsage") // The fences keep the memory from being freed. Nothing is read after a throw.
public final class Books {
    /** The most actions that {@link #prefetch} takes. */
    public static final int PREFETCH_GROUP = 32;

    /** The direct memory that the books take at worst, for each order of the most that they ever held. */
    public static final int MOST_BYTES_AN_ORDER = 328;

    private final Rules rules = new Rules();
    private final Prefetcher prefetcher;
    private final RestingOrders resting;
    private final Matcher matcher;

    /** The seed keeps clients from choosing IDs that collide. It affects neither results nor the state hash. */
    public Books(long hashSeed) {
        this(hashSeed, BookMemory.UNBOUNDED);
    }

    public Books(long hashSeed, BookMemory memory) {
        this(new RestingOrders(hashSeed, memory));
    }

    Books(RestingOrders resting) {
        this.resting = resting;
        this.matcher = new Matcher(resting, rules);
        this.prefetcher = new Prefetcher(resting);
    }

    /** Makes the next {@code count} actions quicker to match. It changes nothing, and may be left out. */
    public void prefetch(Action[] actions, int count) {
        prefetcher.prefetch(actions, count);
        Reference.reachabilityFence(resting);
    }

    /**
     * Gives the action its instrument's next sequence number and matches it. The action must be well formed, its client
     * ID new, and its {@link Action#reservation} decided. The result has its sequence number before the first fill,
     * and the rest after the last.
     */
    public void apply(Action action, Result result, FillListener fills) {
        matcher.apply(action, result, fills);
        Reference.reachabilityFence(resting);
    }

    /** From now on, orders get a {@link halyard.orders.Trail}. Journals from before format 5 must replay without. */
    public void keepTrails() {
        resting.trails().keep();
    }

    /** From now on, results have a {@link Result#orderPrice}. Journals from before format 6 must replay without. */
    public void describeOrders() {
        matcher.describeOrders();
    }

    /** Gives an open order what its trail lacks, as far as the entry still holds for it. */
    public void restore(Control.RestoreTrail past) {
        int order = find(past.account(), past.instrument(), past.firstId());
        if (order != Slab.NONE) {
            resting.views().beforeChange(order);
            resting.trails().restore(resting.table().at(order), past);
        }
        Reference.reachabilityFence(resting);
    }

    /** What {@link #apply} refuses. They are no part of {@link #stateHash}. */
    public Rules rules() {
        return rules;
    }

    /** No instrument from this one up has had an action. */
    public int instrumentLimit() {
        return resting.instrumentLimit();
    }

    public int openOrderCount(int instrument) {
        int count = Book.orderCount(resting.existingBook(instrument));
        Reference.reachabilityFence(resting);
        return count;
    }

    /** The instrument's last sequence number, or 0. */
    public long sequence(int instrument) {
        long sequence = Book.sequence(resting.existingBook(instrument));
        Reference.reachabilityFence(resting);
        return sequence;
    }

    /** Gives the sequence numbers above 0, by rising instrument. */
    public void forEachSequence(SequenceConsumer consumer) {
        for (int instrument = 1; instrument < resting.instrumentLimit(); instrument++) {
            if (sequence(instrument) > 0) {
                consumer.accept(instrument, sequence(instrument));
            }
        }
    }

    public long openOrderCount() {
        return resting.count();
    }

    public FirmOrderCounts firmOrderCounts() {
        return resting.owners().byFirm();
    }

    public int openOrdersOfSession(int session) {
        return resting.sessions().count(session);
    }

    public boolean isOpen(int account, int instrument, ClientId id) {
        return find(account, instrument, id) != Slab.NONE;
    }

    /** Returns false, leaving {@code out} as it was, if no open order has this name. */
    public boolean findOpen(int account, int instrument, ClientId id, OpenOrder out) {
        int order = find(account, instrument, id);
        if (order == Slab.NONE) {
            return false;
        }
        resting.read(order, out);
        Reference.reachabilityFence(resting);
        return true;
    }

    /** Opens a picture of the selected orders as they are now. Nothing is delivered before this returns. */
    public OrderView view(OrderFilter filter, Consumer<OpenOrder> consumer) {
        return resting.views().open(resting, filter, consumer);
    }

    /** A hash of every open order and sequence number, however they came about. It takes no time to read. */
    public long stateHash() {
        return resting.stateHash();
    }

    private int find(int account, int instrument, ClientId id) {
        boolean possible = instrument >= 0 && instrument < resting.instrumentLimit();
        int order = possible ? resting.index().find(account, instrument, id) : Slab.NONE;
        Reference.reachabilityFence(resting);
        return order;
    }
}
