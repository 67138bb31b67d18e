package halyard.replication;

import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.replication.sbe.StatusEncoder;
import java.util.Arrays;

/** How much room each of the three replicas has, in memory and on disk. */
public final class Capacities {
    private final Site site;
    private final StateFile state;
    /** By site. A peer's is kept while it is away, also through a restart, since it will have to replay what it missed. */
    private final long[] orders = new long[Site.COUNT];

    private long openOrders;
    private long orderRoomBytes;
    private long cancelRoomBytes;
    private long cancelRoomOfTwoDisks;

    Capacities(Site site, StateFile state) {
        this.site = site;
        this.state = state;
        Arrays.setAll(orders, each -> state.orderCapacity(each) > 0 ? state.orderCapacity(each) : Long.MAX_VALUE);
    }

    /** How many resting orders this replica's memory can hold. */
    public void setOrders(long capacity) {
        orders[site.ordinal()] = capacity;
    }

    public void setOpenOrders(long count) {
        openOrders = count;
    }

    /** How much more this disk may take of new orders, and of cancels. Either may be negative. */
    public void setDisk(long orderRoomBytes, long cancelRoomBytes) {
        this.orderRoomBytes = orderRoomBytes;
        this.cancelRoomBytes = cancelRoomBytes;
    }

    public long orderRoomBytes() {
        return orderRoomBytes;
    }

    /** How many resting orders every replica can hold. */
    public long ordersOfShard() {
        return orders[smallestSite().ordinal()];
    }

    public Site smallestSite() {
        int smallest = site.ordinal();
        for (int other = 0; other < orders.length; other++) {
            smallest = orders[other] < orders[smallest] ? other : smallest;
        }
        return Site.at(smallest);
    }

    /** The room for cancels on the disks that finality needs. */
    public long cancelRoomOfTwoDisks() {
        return cancelRoomOfTwoDisks;
    }

    void describe(StatusEncoder status) {
        status.orderCapacity(orders[site.ordinal()]).openOrders(openOrders).cancelRoomBytes(cancelRoomBytes);
    }

    /** Throws if this replica is joining a shard whose books it can't hold. The others then go on without its limit. */
    void hear(Peer[] peers, boolean recovering, long sinceNs) {
        long own = orders[site.ordinal()];
        long most = cancelRoomBytes;
        long second = Long.MIN_VALUE;
        for (Peer peer : peers) {
            long theirs = peer.said.orderCapacity();
            if (theirs <= 0) {
                continue;
            }
            if (recovering && isTooSmall(own, peer.said.openOrders(), theirs)) {
                throw new IllegalStateException("the shard has " + peer.said.openOrders()
                        + " resting orders, and this engine's memory budget has room for " + own
                        + "; give it as much memory as the engine in " + peer.site);
            }
            if (peer.isSound() || !isTooSmall(theirs, openOrders, own)) {
                orders[peer.site.ordinal()] = theirs;
                state.setOrderCapacity(peer.site.ordinal(), (int) Math.min(theirs, Integer.MAX_VALUE));
            }
            if (peer.isSound() && peer.heardNs >= sinceNs) {
                second = Math.max(second, Math.min(most, peer.said.cancelRoomBytes()));
                most = Math.max(most, peer.said.cancelRoomBytes());
            }
        }
        cancelRoomOfTwoDisks = second == Long.MIN_VALUE ? cancelRoomBytes : second;
    }

    /** Books that exceed their holder's capacity too were filled under a larger budget, and must open to be drained. */
    private static boolean isTooSmall(long capacity, long openOrders, long holdersCapacity) {
        return capacity < openOrders && openOrders <= holdersCapacity;
    }
}
