package halyard.book.records;

import static halyard.book.memory.Slab.NONE;
import static halyard.book.records.Node.DIGIT_BITS;

import halyard.book.memory.Pages;
import halyard.book.memory.Slab;

/**
 * The price levels of every {@link Ladder}, as a radix tree over their ranks.
 *
 * <p>A fork has up to 8 children and exists only where ranks differ, so a tree is at most 17 forks deep however prices
 * are spread, and is never rebalanced. Shortcuts lead straight to the lowest forks of 256 neighbouring prices. Every
 * level knows its open quantity. In a ladder of many levels the forks know theirs too, which in a small one would cost
 * more than it saves.
 */
public final class Ladders {
    private static final int MANY_LEVELS = 512;

    private final Slab nodes;

    public Ladders(Pages pages) {
        nodes = new Slab(pages);
    }

    /** See {@link Slab#at}. */
    public long at(int node) {
        return nodes.at(node);
    }

    /** See {@link Slab#origins}. */
    public long origins() {
        return nodes.origins();
    }

    /** The next worse level, if any. */
    public int after(long level) {
        long rank = Node.rank(level);
        for (int parent = Node.parent(level); parent != NONE; ) {
            long fork = at(parent);
            int later = Node.digits(fork) & (-2 << Node.digit(fork, rank));
            if (later != 0) {
                return firstLevel(Node.firstChild(fork, later));
            }
            parent = Node.parent(fork);
        }
        return NONE;
    }

    /** Finds or makes the level of a rank. */
    public int levelAt(long ladder, long rank) {
        int fork = Ladder.shortcut(ladder, rank);
        long at = at(fork);
        if (fork == NONE || (Node.rank(at) ^ rank) >>> DIGIT_BITS != 0) {
            return levelFromRoot(ladder, rank);
        }
        int level = Node.child(at, Node.lastDigit(rank));
        return level != NONE ? level : addLevel(ladder, rank, fork);
    }

    /** Drops a level that has no quantity left. */
    public void remove(long ladder, int level) {
        long at = at(level);
        if (level == Ladder.best(ladder)) {
            int best = after(at);
            Ladder.setBest(ladder, best, best == NONE ? Long.MAX_VALUE : Node.rank(at(best)));
        }
        if (Ladder.countLevels(ladder, -1) == MANY_LEVELS / 2) {
            Ladder.setForksKeepTotals(ladder, false);
        }
        int parent = Node.parent(at);
        if (parent == NONE) {
            Ladder.setRoot(ladder, NONE);
        } else {
            long fork = at(parent);
            Node.dropChild(fork, Node.digit(fork, Node.rank(at)));
            if (Integer.bitCount(Node.digits(fork)) == 1) {
                dissolve(ladder, parent);
            }
        }
        nodes.free(level, Node.LEVEL_WORDS);
    }

    /** Totals wrap around rather than overflow: see {@link #quantityThrough}. */
    public void addQuantity(long ladder, long level, long change) {
        Node.setQuantity(level, Node.quantity(level) + change);
        if (Ladder.forksKeepTotals(ladder)) {
            addToForks(Node.parent(level), change);
        }
    }

    /** The open quantity at this rank or better, modulo 2^64. */
    public long quantityThrough(long ladder, long rank) {
        long total = 0;
        for (int node = Ladder.root(ladder); node != NONE; ) {
            long at = at(node);
            if (Node.span(at) == 0 || !Node.covers(at, rank)) {
                return Node.rank(at) <= rank ? total + total(ladder, at) : total;
            }
            int digit = Node.digit(at, rank);
            total += totalOfChildren(ladder, at, Node.digits(at) & ((1 << digit) - 1));
            node = Node.child(at, digit);
        }
        return total;
    }

    private int levelFromRoot(long ladder, long rank) {
        int fork = NONE;
        for (int node = Ladder.root(ladder); node != NONE; ) {
            long at = at(node);
            if (!Node.covers(at, rank)) {
                return addLevel(ladder, rank, forkAbove(ladder, node, rank));
            }
            if (Node.span(at) == 0) {
                return node;
            }
            if (Node.span(at) == DIGIT_BITS) {
                Ladder.setShortcut(ladder, rank, node);
            }
            fork = node;
            node = Node.child(at, Node.digit(at, rank));
        }
        return addLevel(ladder, rank, fork);
    }

    private int addLevel(long ladder, long rank, int fork) {
        int level = nodes.allocate(Node.LEVEL_WORDS);
        Node.initLevel(at(level), rank);
        attach(ladder, level, fork);
        if (!Ladder.hasLevelThrough(ladder, rank)) {
            Ladder.setBest(ladder, level, rank);
        }
        if (Ladder.countLevels(ladder, 1) == MANY_LEVELS) {
            total(ladder, at(Ladder.root(ladder)));
            Ladder.setForksKeepTotals(ladder, true);
        }
        return level;
    }

    /** Puts a fork in the node's place, at the highest digit where the rank differs from it. */
    private int forkAbove(long ladder, int node, long rank) {
        int fork = nodes.allocateFromRun(Node.FORK_WORDS, Node.LEVEL_WORDS);
        long below = at(node);
        int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(rank ^ Node.rank(below));
        int span = (highestBit / DIGIT_BITS + 1) * DIGIT_BITS;
        Node.initFork(at(fork), rank, span);
        Node.setQuantity(at(fork), Node.quantity(below));
        attach(ladder, fork, Node.parent(below));
        attach(ladder, node, fork);
        if (span == DIGIT_BITS) {
            Ladder.setShortcut(ladder, rank, fork);
        }
        return fork;
    }

    /** Puts a fork's only child in its place. */
    private void dissolve(long ladder, int fork) {
        long at = at(fork);
        attach(ladder, Node.firstChild(at, Node.digits(at)), Node.parent(at));
        if (Ladder.shortcut(ladder, Node.rank(at)) == fork) {
            Ladder.setShortcut(ladder, Node.rank(at), NONE);
        }
        nodes.free(fork, Node.FORK_WORDS);
    }

    private void attach(long ladder, int node, int parent) {
        long at = at(node);
        Node.setParent(at, parent);
        if (parent == NONE) {
            Ladder.setRoot(ladder, node);
        } else {
            long fork = at(parent);
            Node.setChild(fork, Node.digit(fork, Node.rank(at)), node);
        }
    }

    private void addToForks(int lowest, long change) {
        for (int fork = lowest; fork != NONE; ) {
            long at = at(fork);
            Node.setQuantity(at, Node.quantity(at) + change);
            fork = Node.parent(at);
        }
    }

    /** The open quantity under a node. It brings the totals of the forks there up to date. */
    private long total(long ladder, long node) {
        if (!Ladder.forksKeepTotals(ladder) && Node.span(node) > 0) {
            Node.setQuantity(node, totalOfChildren(ladder, node, Node.digits(node)));
        }
        return Node.quantity(node);
    }

    private long totalOfChildren(long ladder, long fork, int digits) {
        long total = 0;
        for (int left = digits; left != 0; left &= left - 1) {
            total += total(ladder, at(Node.firstChild(fork, left)));
        }
        return total;
    }

    private int firstLevel(int top) {
        int node = top;
        for (long at = at(node); Node.span(at) > 0; at = at(node)) {
            node = Node.firstChild(at, Node.digits(at));
        }
        return node;
    }
}
