package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;
import static halyard.book.resting.HeapLinks.BACK;
import static halyard.book.resting.HeapLinks.CHILD;
import static halyard.book.resting.HeapLinks.SIBLING;

import halyard.book.records.Order;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;

/** Which of each account's orders in a {@link Survey} trades first. An account's orders are a pairing heap. */
final class FirstOrders {
    private static final int SPARSE = 8;

    private final RestingOrders resting;
    private final HeapLinks links;
    private final Int2IntHashMap roots = new Int2IntHashMap(NONE);

    FirstOrders(RestingOrders resting, HeapLinks links) {
        this.resting = resting;
        this.links = links;
    }

    int of(int account) {
        return roots.get(account);
    }

    /** In no set order. */
    IntArrayList allOf(int account) {
        var all = new IntArrayList();
        if (of(account) != NONE) {
            all.addInt(of(account));
        }
        for (int i = 0; i < all.size(); i++) {
            for (int child = links.get(all.getInt(i), CHILD); child != NONE; child = links.get(child, SIBLING)) {
                all.addInt(child);
            }
        }
        return all;
    }

    void add(int order) {
        int account = accountOf(order);
        links.set(order, CHILD, NONE);
        roots.put(account, meld(roots.get(account), order));
    }

    void remove(int order) {
        int account = accountOf(order);
        int root = roots.get(account);
        if (order != root) {
            unlink(order);
        }
        root = meld(order == root ? NONE : root, meldSiblings(links.get(order, CHILD)));
        if (root != NONE) {
            roots.put(account, root);
            return;
        }
        roots.remove(account);
        if (roots.size() > 0 && roots.size() < roots.capacity() / SPARSE) {
            roots.compact();
        }
    }

    private int accountOf(int order) {
        return Order.account(resting.table().at(order));
    }

    private void unlink(int order) {
        int back = links.get(order, BACK);
        int sibling = links.get(order, SIBLING);
        links.set(back, links.get(back, CHILD) == order ? CHILD : SIBLING, sibling);
        if (sibling != NONE) {
            links.set(sibling, BACK, back);
        }
    }

    /** Of a root's links, only the one to its child has a meaning. */
    private int meld(int one, int other) {
        if (one == NONE || other == NONE) {
            return one == NONE ? other : one;
        }
        int parent = resting.isAhead(one, other) ? one : other;
        int child = parent == one ? other : one;
        int sibling = links.get(parent, CHILD);
        links.set(child, SIBLING, sibling);
        links.set(child, BACK, parent);
        links.set(parent, CHILD, child);
        if (sibling != NONE) {
            links.set(sibling, BACK, child);
        }
        return parent;
    }

    /** In pairs from the first, and then the pairs from the last. */
    private int meldSiblings(int first) {
        int pairs = NONE;
        for (int one = first; one != NONE; ) {
            int other = links.get(one, SIBLING);
            int next = other == NONE ? NONE : links.get(other, SIBLING);
            int pair = meld(one, other);
            links.set(pair, SIBLING, pairs);
            pairs = pair;
            one = next;
        }
        int root = NONE;
        while (pairs != NONE) {
            int next = links.get(pairs, SIBLING);
            root = meld(root, pairs);
            pairs = next;
        }
        return root;
    }
}
