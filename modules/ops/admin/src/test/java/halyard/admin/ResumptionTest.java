package halyard.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.admin.ReplicaLink.Answer;
import halyard.admin.ReplicaLink.OverrideState;
import halyard.orders.Site;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** North and West are asked to go on without South. They last did so in era 1. */
class ResumptionTest implements Resumption.Replicas {
    private static final OverrideState IDLE = new OverrideState(1_000_000, false, 1_000_000, List.of());
    private static final OverrideState ARMED = new OverrideState(1_000_000, true, 1_000_000, List.of());
    private static final OverrideState BEGUN = new OverrideState(2_000_001, false, 2_000_001, List.of());

    /** One that is left out doesn't answer. */
    private final Map<Site, OverrideState> states = new EnumMap<>(Map.of(Site.NORTH, IDLE, Site.WEST, IDLE));

    private Function<Site, Answer> onOffer = site -> Answer.ACCEPTED;
    private Consumer<Site> beforeWithdrawal = site -> {};

    @Test
    void oneThatIsNotUsedIsWithdrawnFromBothBeforeItIsCalledAFailure() {
        assertThatThrownBy(this::run).isInstanceOf(ClusterException.class).hasMessageContaining("no effect");

        assertThat(states.values()).containsOnly(IDLE);
    }

    @Test
    void oneThatTheSecondRefusesIsWithdrawnFromTheFirst() {
        onOffer = site -> site == Site.NORTH ? Answer.ACCEPTED : Answer.refused("it wants --era");

        assertThatThrownBy(this::run).isInstanceOf(ClusterException.class).hasMessageContaining("--era");

        assertThat(states).containsEntry(Site.NORTH, IDLE);
    }

    @Test
    void oneThatIsWithdrawnDuringItsElectionIsUnfinishedAndNamesTheEraThatItUsedUp() {
        beforeWithdrawal = site -> states.put(Site.NORTH, new OverrideState(1_000_000, false, 2_000_001, List.of()));

        assertThatThrownBy(this::run)
                .isInstanceOf(UnfinishedException.class)
                .hasMessageContainingAll("era 2", "safe to bring south back")
                .hasMessageNotContaining("no effect");
    }

    @Test
    void oneThatIsUsedAtTheLastMomentIsInEffect() {
        beforeWithdrawal = site -> states.put(site, site == Site.WEST ? BEGUN : ARMED);

        assertThat(run()).isEqualTo(2);
    }

    @Test
    void oneWhoseAcceptanceIsLostIsInEffectIfTheEraBegan() {
        onOffer = site -> {
            states.put(site, BEGUN);
            return site == Site.NORTH ? Answer.ACCEPTED : new Answer(false, true, "no answer");
        };

        assertThat(run()).isEqualTo(2);
    }

    @Test
    void aReplicaThatFallsSilentLeavesItUnknown() {
        beforeWithdrawal = site -> states.remove(Site.WEST);

        assertThatThrownBy(this::run)
                .isInstanceOf(UnfinishedException.class)
                .hasMessageContainingAll("Keep south stopped", "without --accept-loss", "era 2");
    }

    @Test
    void anEraThatIsOnNoDiskLeavesItUnknown() {
        beforeWithdrawal = site -> states.put(Site.WEST, new OverrideState(2_000_001, true, 2_000_001, List.of()));

        assertThatThrownBy(this::run).isInstanceOf(UnfinishedException.class);
    }

    @Test
    void aGatewayOutOfReachIsNamedUnlessTheOperatorCallsItStopped() {
        states.put(Site.WEST, new OverrideState(1_000_000, false, 1_000_000, List.of("west-1", "west-2")));
        var resumption = new Resumption(this, Site.SOUTH, Duration.ZERO);

        assertThatThrownBy(() -> resumption.requireKeepersInReach(new StoppedGateways(List.of("west-1"))))
                .isInstanceOf(ClusterException.class)
                .hasMessageContainingAll("nothing was changed", "--stopped west-2")
                .hasMessageNotContaining("west-1");
        resumption.requireKeepersInReach(new StoppedGateways(List.of("west-1", "west-2")));
    }

    @Override
    public Answer resume(Site site, Site missing, int leastEra) {
        states.put(site, ARMED);
        return onOffer.apply(site);
    }

    @Override
    public Optional<OverrideState> ask(Site site, boolean withdraw) {
        if (withdraw) {
            beforeWithdrawal.accept(site);
            states.replace(site, ARMED, IDLE);
        }
        return Optional.ofNullable(states.get(site));
    }

    private int run() {
        return new Resumption(this, Site.SOUTH, Duration.ZERO).run(0);
    }
}
