package halyard.client;

import halyard.orders.ActionKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The orders that cancel-on-disconnect would take on each shard: those that the venue listed at the start, as the reports have changed them.
 * No report tells of another session's cancel, so a shard's are checked when they keep the client from moving, and when they pile up.
 */
final class Stakes {
    /** More than there are instruments. */
    private static final long BASE = 1 << 24;

    /** More than there are shards. */
    private static final long TIER = 1 << 12;

    /** Fewer orders than this on a shard aren't worth a query to forget. */
    static final int PILE = 4096;

    private final Int2ObjectHashMap<LongHashSet> openOrders = new Int2ObjectHashMap<>();

    /** How many orders each shard had after its last check. */
    private final Int2IntHashMap checkedSizes = new Int2IntHashMap(-1);

    private final BitSet doubted = new BitSet();
    private final BitSet beingChecked = new BitSet();

    /** These may also have orders from before the counting began. */
    private final BitSet used = new BitSet();

    /** An earlier program had reports on these, and may have left orders. Empty once the venue has listed them. */
    private final BitSet inherited = new BitSet();

    /** While a list is awaited, which may be older than the reports. */
    private @Nullable LongHashSet endedSinceAsked;

    private boolean isCounting;

    void startCounting() {
        isCounting = true;
    }

    void onInherited(int shard) {
        inherited.set(shard);
    }

    void onAsked() {
        endedSinceAsked = new LongHashSet();
    }

    void onAskingEnded() {
        endedSinceAsked = null;
    }

    void onListed(List<RestingOrder> orders, IntUnaryOperator shardOf) {
        for (RestingOrder order : orders) {
            long key = keyOf(order.instrument(), order.orderId());
            if (endedSinceAsked == null || !endedSinceAsked.contains(key)) {
                ordersOn(shardOf.applyAsInt(order.instrument())).add(key);
            }
        }
        used.or(inherited);
        inherited.clear();
        onAskingEnded();
    }

    /** An amendment may be of another session's order, whose end this one would never hear of. */
    void onAck(int shard, Ack ack) {
        used.set(shard);
        if (ack.openQuantity == 0) {
            remove(shard, ack.instrument, ack.orderId);
        } else if (isCounting && ack.kind == ActionKind.NEW) {
            LongHashSet orders = ordersOn(shard);
            orders.add(keyOf(ack.instrument, ack.orderId));
            if (orders.size() >= PILE && orders.size() >= 2 * checkedSizes.get(shard)) {
                doubt(shard);
            }
        }
    }

    void onFill(int shard, FillReport fill) {
        if (fill.openQuantity == 0) {
            remove(shard, fill.instrument, fill.orderId);
        }
    }

    /** Ranks a gateway by the shards that it reaches: first those with open orders, then the inherited, then all, then the used. */
    long worthOf(BitSet reached) {
        if (!isCounting) {
            return reached.cardinality();
        }

        long worth = 0;
        for (int shard = reached.nextSetBit(0); shard >= 0; shard = reached.nextSetBit(shard + 1)) {
            worth += ordersOn(shard).isEmpty() ? 0 : TIER * TIER * TIER;
            worth += (inherited.get(shard) ? TIER * TIER : 0) + TIER + (used.get(shard) ? 1 : 0);
        }
        return worth;
    }

    /** Whether the first reaches a shard with orders that the second doesn't. */
    boolean hasOrdersOnlyIn(BitSet reached, BitSet other) {
        for (int shard = reached.nextSetBit(0); shard >= 0; shard = reached.nextSetBit(shard + 1)) {
            if (!other.get(shard) && !ordersOn(shard).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    void doubtThoseOnlyIn(BitSet reached, BitSet other) {
        reached.stream().filter(shard -> !other.get(shard)).forEach(this::doubt);
    }

    /** Begins the check of a doubted shard, if there is one. */
    @Nullable
    Check nextCheck() {
        for (int shard = doubted.nextSetBit(0); shard >= 0; shard = doubted.nextSetBit(shard + 1)) {
            doubted.clear(shard);
            if (!ordersOn(shard).isEmpty()) {
                return new Check(shard);
            }
        }
        return null;
    }

    private void doubt(int shard) {
        doubted.set(shard, !beingChecked.get(shard));
    }

    private void remove(int shard, int instrument, long orderId) {
        if (isCounting) {
            ordersOn(shard).remove(keyOf(instrument, orderId));
        }
        if (endedSinceAsked != null) {
            endedSinceAsked.add(keyOf(instrument, orderId));
        }
    }

    private LongHashSet ordersOn(int shard) {
        return openOrders.computeIfAbsent(shard, (int absent) -> new LongHashSet());
    }

    private static long keyOf(int instrument, long orderId) {
        return orderId * BASE + instrument;
    }

    /** An order that was known before the venue was asked, and that it doesn't list, has ended. */
    final class Check {
        /** Stands for the shard in the query. */
        final int instrument;

        private final int shard;
        private final LongHashSet unlisted;

        private Check(int shard) {
            this.shard = shard;
            unlisted = new LongHashSet(2 * ordersOn(shard).size());
            unlisted.addAll(ordersOn(shard));
            instrument = (int) (unlisted.iterator().nextValue() % BASE);
            beingChecked.set(shard);
        }

        void onListed(RestingOrder order) {
            unlisted.remove(keyOf(order.instrument(), order.orderId()));
        }

        void onWholeList() {
            for (var ended = unlisted.iterator(); ended.hasNext(); ) {
                ordersOn(shard).remove(ended.nextValue());
            }
            end();
        }

        void end() {
            beingChecked.clear(shard);
            checkedSizes.put(shard, ordersOn(shard).size());
        }
    }
}
