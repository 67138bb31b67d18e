package halyard.shardprotocol;

import java.util.Arrays;

/** The groups of some blocks, in order: where each ends, and which seats at a {@link EventFanOut} want it. */
final class GroupSeats {
    private int[] ends = new int[256];
    private long[] seats = new long[256];
    private int[] sizes = new int[256];
    private int[] fillCounts = new int[256];
    private long[] quantities = new long[256];
    private int count;
    private boolean hasOneForAll;

    int count() {
        return count;
    }

    int end(int group) {
        return ends[group];
    }

    long seats(int group) {
        return seats[group];
    }

    /** How many positions a seat is told of if it doesn't get this one. */
    int size(int group) {
        return sizes[group];
    }

    /** How many fills a seat is told of if it doesn't get this one. It is 0 but for a block from the middle of a step. */
    int fills(int group) {
        return fillCounts[group];
    }

    /** Of those {@link #fills}. */
    long quantity(int group) {
        return quantities[group];
    }

    boolean hasOneForAll() {
        return hasOneForAll;
    }

    void clear() {
        hasOneForAll = false;
        count = 0;
    }

    void add(int end, long wanting) {
        add(end, wanting, 1);
    }

    /** So many whole groups in a row. */
    void add(int end, long wanting, int size) {
        if (count == ends.length) {
            ends = Arrays.copyOf(ends, 2 * count);
            seats = Arrays.copyOf(seats, 2 * count);
            sizes = Arrays.copyOf(sizes, 2 * count);
            fillCounts = Arrays.copyOf(fillCounts, 2 * count);
            quantities = Arrays.copyOf(quantities, 2 * count);
        }
        ends[count] = end;
        sizes[count] = size;
        fillCounts[count] = 0;
        seats[count++] = wanting;
        hasOneForAll |= wanting == EventFanOut.ALL_SEATS;
    }

    /** One step in the middle of a long group. */
    void addStep(int end, long wanting) {
        add(end, wanting, 0);
    }

    /** A whole block of fills from the middle of a step. All seats need their count. */
    void addFills(int end, long wanting, int fills, long quantity) {
        addStep(end, wanting);
        fillCounts[count - 1] = fills;
        quantities[count - 1] = quantity;
        hasOneForAll = true;
    }

    void addOmitted(int end, int size) {
        add(end, 0, size);
    }
}
