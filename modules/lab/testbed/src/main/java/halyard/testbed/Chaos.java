package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.node.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A campaign of faults on real processes under load. The seed fixes the flow and the faults, but not the timing. */
public final class Chaos {
    /** Longer than any fault, including a restart of everything. */
    private static final Duration LOAD_PATIENCE = Duration.ofMinutes(2);

    private static final int ENDLESS_SECONDS = 1_000_000;
    private static final Duration WARM_UP = Duration.ofSeconds(1);

    /** The load is in actions a second. */
    public record Campaign(long seed, int faults, int rate, List<ChaosFault> kinds) {
        public Campaign {
            if (faults < 1 || rate < 100 || rate > 1_000_000) {
                throw new ClusterException("a campaign needs at least 1 fault, and 100 to 1,000,000 actions/s");
            }
        }

        public static int rateFitting(Machine machine) {
            return DemoSize.fitting(machine).calmRate();
        }
    }

    private final ScratchCluster scratch;
    private final Campaign campaign;
    private final Consumer<String> narrator;
    private final CheckedLoad load;
    private int survived;

    public Chaos(ScratchCluster scratch, Campaign campaign, Consumer<String> narrator) {
        this.scratch = scratch;
        this.campaign = campaign;
        this.narrator = narrator;
        Profile profile = Profile.of(campaign.seed, Phase.of(campaign.rate, ENDLESS_SECONDS));
        load = new CheckedLoad(scratch, profile, LOAD_PATIENCE, narrator);
    }

    /** Returns what went wrong, which is nothing if the campaign passed. */
    public List<String> run() throws IOException {
        narrator.accept(Text.format(
                "Seed %d: %d faults under %,d actions/s, in %s",
                campaign.seed, campaign.faults, campaign.rate, scratch.path()));
        scratch.cluster().up(LocalCluster.DEFAULT_PATIENCE);
        CheckedLoad.Findings findings = load.run(this::injectAll, progress -> {});
        narrator.accept(Text.format(
                "Service returned after %d of %d faults. Acked %,d of %,d actions.",
                survived,
                campaign.faults,
                findings.report().acked(),
                findings.report().offered()));
        narrator.accept(findings.check().toString());
        if (!findings.problems().isEmpty()) {
            // The clients answer their callers on the load's threads, so a starved load breaks promise 5 by itself.
            narrator.accept(Text.format(
                    "The load itself ran up to %,.0f ms late.",
                    findings.report().sendLag().max()));
        }
        return findings.problems();
    }

    private void injectAll() {
        SplittableRandom random = new SplittableRandom(campaign.seed);
        Deck<ChaosFault> kinds = new Deck<>(campaign.kinds, random);
        FaultInjector injector = new FaultInjector(
                scratch.cluster(), random, story -> load.say("fault " + (survived + 1) + ": " + story));
        load.awaitElapsed(WARM_UP.toNanos());
        for (; survived < campaign.faults; survived++) {
            injector.inject(kinds.deal());
        }
        load.stop();
    }
}
