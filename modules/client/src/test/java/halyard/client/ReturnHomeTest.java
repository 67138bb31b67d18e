package halyard.client;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy client in South, 4 ms away, whose home has come back. */
class ReturnHomeTest {
    private final Scene scene = new Scene();
    private final List<String> called = new ArrayList<>();

    @BeforeEach
    void leaveHome() {
        scene.start();
        scene.delay(NORTH, 2);
        scene.delay(SOUTH, 2);
        scene.north.reachable[0] = false;
        scene.run(1000);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
        scene.north.reachable[0] = true;
        scene.south.onAttempt = scene.south::ack;
        scene.north.onAttempt = scene.north::ack;
        scene.north.onLogon = () -> {
            scene.north.positions[0] = scene.south.positions[0];
            scene.north.reportNumbers[0] = scene.south.reportNumbers[0];
        };
    }

    @Test
    void everyCallIsSentOnceInItsOrderAndAcked() {
        tradeUntil(() -> scene.north.attempts.size() > 20);
        scene.run(10);

        assertThat(scene.answers).hasSameSizeAs(called).allMatch(answer -> answer.endsWith("acked"));
        assertThat(sent()).isEqualTo(called);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH, NORTH);
    }

    @Test
    void aGatewayThatAnswersNothingIsLeftAllTheSame() {
        tradeUntil(this::callsWait);
        scene.silence(SOUTH);

        scene.run(170);

        assertThat(scene.visits).startsWith(NORTH, SOUTH, NORTH);
    }

    @Test
    void callsWaitOnlyBrieflyIfNoGatewayTakesTheLogon() {
        tradeUntil(() -> scene.disconnects.size() == 2);
        List.of(Site.values()).forEach(scene::silence);
        scene.answers.clear();
        scene.order("waits");

        scene.run(200);
        assertThat(scene.answers).isEmpty();
        scene.run(60);
        assertThat(scene.answers).anyMatch(answer -> answer.endsWith("waits REJECTED"));
    }

    @Test
    void aMassCancelPassesNoCallThatWaits() {
        tradeUntil(this::callsWait);

        scene.client.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("sweep")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult result) {}

            @Override
            public void onFailure(Failure failure) {}
        });
        scene.run(50);

        assertThat(scene.south.attemptedIds()).isEqualTo(called);
    }

    /** A call reaches South within three more. */
    private boolean callsWait() {
        return called.size() - scene.south.attempts.size() > 2;
    }

    private List<String> sent() {
        var both = new ArrayList<>(scene.south.attemptedIds());
        both.addAll(scene.north.attemptedIds());
        return both;
    }

    private void tradeUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(called).hasSizeLessThan(5000);
            String id = "id-" + called.size();
            scene.submit(Scene.action(called.size() % 3 == 0 ? ActionKind.CANCEL : ActionKind.NEW, 1, 1, id));
            called.add(id);
            scene.run(1);
        }
    }
}
