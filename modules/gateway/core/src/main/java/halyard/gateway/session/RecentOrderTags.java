package halyard.gateway.session;

import halyard.orders.Action;
import halyard.orders.ClientId;

/** The tags that a client gave its latest new orders. Noting one allocates nothing and looks nothing up. */
final class RecentOrderTags {
    private static final int CAPACITY = 256;

    private final long seed;
    /** Two IDs with one hash only yield a tag that the journal won't match. */
    private final int[] hashes = new int[CAPACITY];

    private final int[] tags = new int[CAPACITY];
    private int next;

    RecentOrderTags(long seed) {
        this.seed = seed;
    }

    void note(Action order) {
        hashes[next] = hashOf(order, order.clientId);
        tags[next] = order.attemptTag;
        next = (next + 1) % CAPACITY;
    }

    /** Of the latest order with that ID, if it is still here. */
    int tagOf(Action scope, ClientId id, int otherwise) {
        int hash = hashOf(scope, id);
        for (int age = 1; age <= CAPACITY; age++) {
            int slot = Math.floorMod(next - age, CAPACITY);
            if (hashes[slot] == hash) {
                return tags[slot];
            }
        }
        return otherwise;
    }

    private int hashOf(Action scope, ClientId id) {
        return (int) id.quickHash(seed, scope.account, scope.instrument);
    }
}
