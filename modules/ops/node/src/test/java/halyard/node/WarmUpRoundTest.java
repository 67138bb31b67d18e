package halyard.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.client.Ack;
import halyard.client.AttemptObserver;
import halyard.client.FillReport;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.runtime.Security;
import halyard.venue.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpRoundTest implements AttemptObserver {
    private static final Set<Service> TEXT = Set.of(Service.FIX, Service.HTTP);

    private final Set<ActionKind> kinds = EnumSet.noneOf(ActionKind.class);
    private final Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    private final Set<Integer> epochs = new HashSet<>();
    private final List<String> invalid = new ArrayList<>();
    private long position;
    private long oldestRepeat;
    private int fills;
    private int rejects;

    @Test
    @Timeout(120)
    void theRoundsRunEveryPathOfAnAction() throws IOException {
        List<Integer> textAnswers = List.of();
        try (var scratch = ScratchVenue.start(Security.NONE, TEXT)) {
            var flow = new WarmUpFlow();
            for (int round = 0; round < 4; round++) {
                textAnswers = WarmUpRound.play(scratch, flow, this, TimeUnit.SECONDS.toNanos(60));
            }
        }

        assertThat(textAnswers).hasSize(3).allMatch(count -> count > 0);
        assertThat(invalid).isEmpty();
        assertThat(kinds).containsExactly(ActionKind.values());
        assertThat(outcomes)
                .contains(
                        Outcome.RESTED,
                        Outcome.TRADED,
                        Outcome.CANCELLED,
                        Outcome.CANCELLED_UNFILLED,
                        Outcome.CANCELLED_SELF_TRADE,
                        Outcome.RESERVED,
                        Outcome.PARKED,
                        Outcome.REFUSED_WOULD_CROSS,
                        Outcome.REFUSED_NO_OPEN_ORDER);
        assertThat(fills).isGreaterThan(1000);
        assertThat(rejects).isPositive();
        assertThat(oldestRepeat).isGreaterThan(20_000);
        assertThat(epochs).hasSizeGreaterThan(1);
    }

    @Test
    @Timeout(120)
    void aStormWithWestAwaySweepsCancelsAndRepeatsAndLeavesAGatewayThatServes() throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, TEXT)) {
            var flow = new WarmUpFlow();
            WarmUpRound.play(scratch, flow, AttemptObserver.NONE, TimeUnit.SECONDS.toNanos(60));
            scratch.loseWest();

            WarmUpStorm.play(scratch, this, TimeUnit.SECONDS.toNanos(60));

            assertThat(invalid).isEmpty();
            assertThat(outcomes).contains(Outcome.RESTED, Outcome.CANCELLED);
            assertThat(fills).isGreaterThan(100);
            assertThat(oldestRepeat).isPositive();
            assertThat(WarmUpTextRound.play(scratch, flow, TimeUnit.SECONDS.toNanos(60)))
                    .allMatch(count -> count > 0);
        }
    }

    @Test
    @Timeout(120)
    void aTextRoundGivesEachPortThousandsOfAnswers() throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, TEXT)) {
            var flow = new WarmUpFlow();
            WarmUpRound.play(scratch, flow, this, TimeUnit.SECONDS.toNanos(60));

            assertThat(WarmUpTextRound.play(scratch, flow, TimeUnit.SECONDS.toNanos(60)))
                    .hasSize(3)
                    .allMatch(count -> count > 5000);
        }
    }

    @Test
    @Timeout(120)
    void aRoundThatRunsOutOfTimeSaysSo() throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, Set.of())) {
            assertThatThrownBy(() -> WarmUpRound.play(scratch, new WarmUpFlow(), this, 0))
                    .hasCauseInstanceOf(TimeoutException.class);
        }
    }

    @Test
    void theCompilersAreFoundAmongTheThreads() {
        assertThat(new Compilers().count()).isPositive();
        assertThat(Compilers.isRunnable(Path.of("/proc/thread-self"))).isTrue();
    }

    @Test
    void withNoTimeForRoundsTheWebPortStillAnswersAnOrder() {
        assertThat(WarmUp.loadClasses(TEXT)).isTrue();
    }

    @Override
    public void onAnyAck(Ack ack) {
        kinds.add(ack.kind);
        outcomes.add(ack.outcome);
        epochs.add(ack.epoch);
        position = Math.max(position, ack.position);
        if (ack.repeat) {
            oldestRepeat = Math.max(oldestRepeat, position - ack.position);
        }
    }

    @Override
    public void onAnyFill(FillReport fill) {
        fills++;
    }

    @Override
    public void onReject(long tag, Action action, int attempt, RejectCause cause) {
        rejects++;
    }

    @Override
    public void onInvalid(long tag, Action action, int attempt, String reason) {
        invalid.add(reason);
    }
}
