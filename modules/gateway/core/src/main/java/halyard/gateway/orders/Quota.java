package halyard.gateway.orders;

import halyard.gateway.base.CoreLimits;
import halyard.runtime.FairShare;
import halyard.runtime.SharedBudget;
import org.agrona.collections.Int2ObjectHashMap;

/** Shares out the places for a shard's unanswered attempts among firms, over all of a gateway's cores. */
final class Quota {
    private static final int QUIET_PENDING = 32;

    /** One firm's pending attempts. */
    private static final class Share {
        int orders;
        int urgent;
    }

    private final int shard;
    private final int capacity;
    private final SharedBudget.Part orders;
    private final SharedBudget.Part urgents;
    private final Int2ObjectHashMap<Share> byFirm = new Int2ObjectHashMap<>();

    Quota(int shard, CoreLimits limits) {
        this.shard = shard;
        capacity = limits.shared.settings.pendingAttempts();
        orders = limits.emptyPartOf("orders on shard " + shard, capacity);
        urgents = limits.emptyPartOf("cancels and reduces on shard " + shard, capacity);
    }

    /** While this holds, {@link #admits} would say yes to anyone, even if {@link #uncounted} more were pending. */
    boolean isAmple() {
        return capacity - free() < capacity / 4;
    }

    /** How many attempts a core may leave out of the counts while there is {@linkplain #isAmple ample} room. */
    int uncounted() {
        return capacity / 16;
    }

    /**
     * New orders leave a quarter of the places to cancels and reduces. A firm gets its {@link FairShare} of each kind,
     * and beyond that may cancel each of its orders.
     */
    boolean admits(Sender sender, boolean urgent) {
        Share share = shareOf(sender);
        long room = urgent ? free() : Math.min(free(), capacity - capacity / 4 - orders.used());
        return FairShare.hasRoom(urgent ? share.urgent - share.orders : share.orders, room, isQuiet(sender));
    }

    /** For a resubmission that is only looked up. Loud sessions' orders leave an eighth of the places. */
    boolean admitsLookup(Sender sender, boolean urgent) {
        boolean isQuiet = isQuiet(sender);
        return urgent
                ? admits(sender, true)
                : FairShare.hasRoom(shareOf(sender).orders, isQuiet ? free() : free() - capacity / 8, isQuiet);
    }

    /** For a paced cancel of an order that is not open. Those leave half of the places, so that the firm's next is still admitted. */
    boolean keepsPaced(Sender sender) {
        return isQuiet(sender) || FairShare.hasRoom(shareOf(sender).urgent, free() - capacity / 2);
    }

    int ordersOfFirm(Sender sender) {
        return shareOf(sender).orders;
    }

    boolean isQuiet(Sender sender) {
        return sender.on(shard).pendingAttempts <= Math.min(QUIET_PENDING, capacity / 32);
    }

    void count(Sender sender, boolean urgent, int change) {
        sender.on(shard).pendingAttempts += change;
        if (urgent) {
            shareOf(sender).urgent += change;
            urgents.add(change);
        } else {
            shareOf(sender).orders += change;
            orders.add(change);
        }
    }

    private long free() {
        return capacity - orders.used() - urgents.used();
    }

    private Share shareOf(Sender sender) {
        return byFirm.computeIfAbsent(sender.firmId(), (int firm) -> new Share());
    }
}
