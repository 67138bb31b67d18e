package halyard.simulator;

import java.util.Arrays;

/** How often each {@link Milestone} was reached. */
public final class Tally {
    private static final Milestone[] MILESTONES = Milestone.values();

    private final long[] counts = new long[MILESTONES.length];

    public long of(Milestone milestone) {
        return counts[milestone.ordinal()];
    }

    public synchronized void addAll(Tally run) {
        Arrays.setAll(counts, i -> counts[i] + run.counts[i]);
    }

    public void add(Milestone milestone, long count) {
        counts[milestone.ordinal()] += count;
    }

    void onLog(String text) {
        for (Milestone milestone : MILESTONES) {
            add(milestone, milestone.isShownBy(text) ? 1 : 0);
        }
    }
}
