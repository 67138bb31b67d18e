package halyard.client;

import halyard.orders.ActionKind;
import java.util.BitSet;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The orders that cancel-on-disconnect would take on each shard: those that the shard listed, as the reports have changed them.
 * One that has yet to answer counts as having some. No report tells of another session's cancel, so a shard is asked again when
 * its orders keep the client from moving, and when they pile up.
 */
final class Exposure {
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
    private final Int2ObjectHashMap<Check> checks = new Int2ObjectHashMap<>();

    /** The session has had reports on these. */
    private final BitSet used = new BitSet();

    /** These have never listed the session's orders. */
    private final BitSet silent = new BitSet();

    private boolean isCounting;

    void layOut(int shardCount) {
        silent.set(0, shardCount);
        doubted.set(0, shardCount);
    }

    void startCounting() {
        isCounting = true;
    }

    void onUsed(int shard) {
        used.set(shard);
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

    /** Ranks a gateway by the shards that it reaches: first those with orders, then all, then the used. */
    long worthOf(BitSet reached) {
        if (!isCounting) {
            return reached.cardinality();
        }

        long worth = 0;
        for (int shard = reached.nextSetBit(0); shard >= 0; shard = reached.nextSetBit(shard + 1)) {
            worth += (hasOrdersOn(shard) ? TIER * TIER : 0) + TIER + (used.get(shard) ? 1 : 0);
        }
        return worth;
    }

    /** Whether the first reaches a shard with orders that the second doesn't. */
    boolean hasOrdersOnlyIn(BitSet reached, BitSet other) {
        for (int shard = reached.nextSetBit(0); shard >= 0; shard = reached.nextSetBit(shard + 1)) {
            if (!other.get(shard) && hasOrdersOn(shard)) {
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
        for (int shard = doubted.nextSetBit(0); isCounting && shard >= 0; shard = doubted.nextSetBit(shard + 1)) {
            doubted.clear(shard);
            if (hasOrdersOn(shard)) {
                var check = new Check(shard);
                checks.put(shard, check);
                return check;
            }
        }
        return null;
    }

    private boolean hasOrdersOn(int shard) {
        return silent.get(shard) || !ordersOn(shard).isEmpty();
    }

    private void doubt(int shard) {
        doubted.set(shard, !checks.containsKey(shard));
    }

    private void remove(int shard, int instrument, long orderId) {
        if (isCounting) {
            ordersOn(shard).remove(keyOf(instrument, orderId));
            Check first = silent.get(shard) ? checks.get(shard) : null;
            if (first != null) {
                first.ended.add(keyOf(instrument, orderId));
            }
        }
    }

    private LongHashSet ordersOn(int shard) {
        return openOrders.computeIfAbsent(shard, (int absent) -> new LongHashSet());
    }

    private static long keyOf(int instrument, long orderId) {
        return orderId * BASE + instrument;
    }

    /** An order that was known before the shard was asked, and that it doesn't list, has ended. The first list adds the others. */
    final class Check {
        final int shard;

        private final LongHashSet unlisted;
        /** The first list may be older than the reports. */
        private final LongHashSet ended = new LongHashSet();

        private Check(int shard) {
            this.shard = shard;
            unlisted = new LongHashSet(2 * ordersOn(shard).size());
            unlisted.addAll(ordersOn(shard));
        }

        void onListed(RestingOrder order) {
            long key = keyOf(order.instrument(), order.orderId());
            unlisted.remove(key);
            if (silent.get(shard) && !ended.contains(key)) {
                ordersOn(shard).add(key);
            }
        }

        void onWholeList() {
            for (var gone = unlisted.iterator(); gone.hasNext(); ) {
                ordersOn(shard).remove(gone.nextValue());
            }
            end(false);
        }

        /** A shard that is still silent is asked again. */
        void end(boolean wasUnanswered) {
            checks.remove(shard);
            silent.set(shard, silent.get(shard) && wasUnanswered);
            doubted.set(shard, silent.get(shard));
            checkedSizes.put(shard, ordersOn(shard).size());
        }
    }
}
