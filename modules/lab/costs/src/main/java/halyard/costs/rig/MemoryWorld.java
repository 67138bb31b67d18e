package halyard.costs.rig;

import halyard.costs.Part;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The clock, the network and the accounts of some {@link MemoryLoop}s. Unlike the fake runtime, it costs nearly nothing. */
final class MemoryWorld {
    /** A loop that waits for the clock may ask for turns without end. */
    private static final int MAX_ROUNDS = 32;

    private static final int CALIBRATIONS = 1001;

    record Listener(MemoryLoop loop, Function<Link, LinkHandler> acceptor) {}

    final Map<Address, Listener> listeners = new HashMap<>();
    final List<MemoryLoop> loops = new ArrayList<>();
    final SplittableRandom random = new SplittableRandom(1);
    long nowNs = 1_000_000_000;

    private final LongSupplier gauge;
    private final long[] spent = new long[Part.values().length];
    private final long readingCost;

    MemoryWorld(LongSupplier gauge) {
        this.gauge = gauge;
        readingCost = readingCostOf(gauge);
    }

    void advance(long ns) {
        nowNs += ns;
        boolean isBusy = true;
        for (int round = 0; isBusy && round < MAX_ROUNDS; round++) {
            isBusy = false;
            for (int i = 0; i < loops.size(); i++) {
                isBusy |= loops.get(i).runIfDue();
            }
        }
    }

    void runAs(Part part, Runnable work) {
        if (part == Part.UNCOUNTED) {
            work.run();
            return;
        }
        long before = gauge.getAsLong();
        work.run();
        spent[part.ordinal()] += gauge.getAsLong() - before - readingCost;
    }

    long spent(Part part) {
        return spent[part.ordinal()];
    }

    /** A thread's CPU time takes a system call to read, which is as dear as a short turn. */
    private static long readingCostOf(LongSupplier gauge) {
        long[] costs = new long[CALIBRATIONS];
        for (int i = 0; i < costs.length; i++) {
            long before = gauge.getAsLong();
            costs[i] = gauge.getAsLong() - before;
        }
        Arrays.sort(costs);
        return costs[costs.length / 10];
    }
}
