package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Failure;
import halyard.client.Reply;
import halyard.orders.AccountRisk;
import halyard.orders.ClientId;
import halyard.orders.RiskChange;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RiskChangeTest extends Scenario {
    @Test
    void aChangeInDoubtAtATakeoverHoldsAndACopyOfAnEarlierOneNeverUndoesIt() {
        assertThat(await(limit("first", 5000))).isTrue();
        north.kill();
        await(limit("second", 4000));
        assertThat(await(limit("first", 5000))).isFalse();

        healAndSettle();
        trade(north, 300); // Past a checkpoint.
        venue.replicas.forEach(Scenario::restartProcess);
        venue.awaitAllServing();

        assertThat(await(limit("first", 5000))).isFalse();
        var risk = new CompletableFuture<AccountRisk>();
        clientAt(south).core().risk(1, 1, into(risk));
        assertThat(await(risk).byFirm().limit().maxLong()).isEqualTo(4000);
    }

    private CompletableFuture<Boolean> limit(String id, long lots) {
        var answer = new CompletableFuture<Boolean>();
        clientAt(south).core().changeRisk(ClientId.of(id), RiskChange.limit(1, 1, lots, lots), into(answer));
        return answer;
    }

    private <T> T await(CompletableFuture<T> answer) {
        runUntil("an answer", 5 * SECOND, answer::isDone);
        return answer.join();
    }

    private static <T> Reply<T> into(CompletableFuture<T> future) {
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {
                future.complete(answer);
            }

            @Override
            public void onFailure(Failure failure) {
                future.completeExceptionally(new AssertionError(failure));
            }
        };
    }
}
