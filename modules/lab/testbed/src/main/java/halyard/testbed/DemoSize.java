package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.node.Machine;

/** The spike of a demo, in actions a second and seconds, and from that the times of all that happens. */
public record DemoSize(int rate, int seconds) {
    public static final DemoSize FULL = new DemoSize(Profile.SPIKE_RATE, 90);

    private static final int MIN_RATE = 100;
    private static final int MIN_SECONDS = 10;
    private static final int CALM_SECONDS = 4;
    private static final long SECOND_NS = 1_000_000_000;

    public DemoSize {
        if (rate < MIN_RATE || seconds < MIN_SECONDS) {
            throw new ClusterException("the spike needs at least " + MIN_RATE + " actions/s and " + MIN_SECONDS + " s");
        }
    }

    /** The load generator and all three sites share the cores, and a small machine spends more of them on the JIT. */
    public static DemoSize fitting(Machine machine) {
        return new DemoSize(Math.min(FULL.rate, machine.cores() * (machine.isSmall() ? 2_500 : 6_250)), 20);
    }

    int calmRate() {
        return rate / 10;
    }

    Profile profile() {
        Phase calm = Phase.of(calmRate(), CALM_SECONDS);
        return Profile.of(Profile.freshSeed(), calm, Phase.of(rate, seconds), calm);
    }

    long spikeStartNs() {
        return CALM_SECONDS * SECOND_NS;
    }

    long killNs() {
        return spikeStartNs() + seconds * SECOND_NS / 2;
    }

    long restartNs() {
        return killNs() + Math.max(3, seconds / 9) * SECOND_NS;
    }
}
