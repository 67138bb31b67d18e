package halyard.runtime;

import java.util.Arrays;

/** Which loops share a thread, from the part of a core that each has lately used. Threads are <i>places</i>, counted from 0. */
final class Packing {
    /** While all together use less, a second thread's wake-ups would cost more than waiting for each other does. */
    private static final double QUIET = 0.5;

    /** Much of a load is the cost of turns, which get fewer as a thread fills. So this leaves more room than it seems to. */
    private static final double FULL = 0.75;

    /** A starved thread looks busy too, so the load alone would spread the loops without end. */
    private static final int MOST_PLACES = 4;

    /** A loop passes another only by this factor, since a move leaves its caches behind. */
    private static final double LEAD = 1.25;

    // The weight of the latest period. Heat is followed at once, and the threads are kept for the next burst.
    private static final double RISE = 1 / 2.0;
    private static final double FALL = 1 / 8.0;

    private final double[] loads;
    private final int[] busiestFirst;
    private final int[] placeByLoop;
    private final double[] loadByPlace;
    private int places;

    Packing(int loops) {
        loads = new double[loops];
        busiestFirst = new int[loops];
        Arrays.setAll(busiestFirst, loop -> loop);
        placeByLoop = busiestFirst.clone();
        loadByPlace = new double[Math.min(loops, MOST_PLACES)];
        places = loops;
    }

    /** A long turn is counted when it ends, so one period may seem to have more than a whole core. */
    void note(int loop, double load) {
        loads[loop] += (Math.min(1, load) - loads[loop]) * (load > loads[loop] ? RISE : FALL);
    }

    void pack() {
        rank();
        double total = 0;
        for (double load : loads) {
            total += load;
        }
        Arrays.fill(placeByLoop, 0);
        places = 1;
        if (total <= QUIET || loadByPlace.length < 2) {
            return;
        }

        double others = total - loads[busiestFirst[0]];
        places = Math.min(loadByPlace.length, 2 + (int) (others / FULL));
        Arrays.fill(loadByPlace, 0);
        loadByPlace[0] = loads[busiestFirst[0]];
        // With even heat and no thread to add, the first must take its share.
        int first = others / (places - 1) > Math.max(FULL, loadByPlace[0]) ? 0 : 1;
        for (int rank = 1; rank < busiestFirst.length; rank++) {
            int lightest = first;
            for (int place = first + 1; place < places; place++) {
                lightest = loadByPlace[place] < loadByPlace[lightest] ? place : lightest;
            }
            placeByLoop[busiestFirst[rank]] = lightest;
            loadByPlace[lightest] += loads[busiestFirst[rank]];
        }
    }

    int places() {
        return places;
    }

    int placeOf(int loop) {
        return placeByLoop[loop];
    }

    private void rank() {
        for (int rank = 1; rank < busiestFirst.length; rank++) {
            int loop = busiestFirst[rank];
            int to = rank;
            for (; to > 0 && loads[loop] > LEAD * loads[busiestFirst[to - 1]]; to--) {
                busiestFirst[to] = busiestFirst[to - 1];
            }
            busiestFirst[to] = loop;
        }
    }
}
