package halyard.client;

import halyard.orders.ActionKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The orders that cancel-on-disconnect would take on each shard: those that the venue listed at the start, as the reports have changed them. */
final class Stakes {
    /** More than there are instruments. */
    private static final long BASE = 1 << 24;

    /** More than there are shards. */
    private static final long TIER = 1 << 12;

    private final Int2ObjectHashMap<LongHashSet> openOrders = new Int2ObjectHashMap<>();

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
            ordersOn(shard).add(keyOf(ack.instrument, ack.orderId));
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
}
