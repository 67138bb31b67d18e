package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientGroupTest {
    private final Scene scene = new Scene().start();

    @Test
    void eachOfManyCoresLogsOnAndLeavesASilentGatewayInTime() {
        List<ClientCore> cores = IntStream.range(2, 39)
                .mapToObj(session -> {
                    scene.run(7);
                    return scene.addClient(session);
                })
                .toList();
        scene.run(500);
        assertThat(cores).allMatch(ClientCore::isReady);

        scene.silence(Site.NORTH);
        scene.run(195);
        assertThat(scene.disconnects).isEmpty();
        scene.run(115);

        assertThat(cores).extracting(ClientCore::gateway).extracting("site").containsOnly(Site.SOUTH);
    }

    @Test
    void aSessionThatWasTakenOverRefusesRequestsWithoutThrowing() {
        scene.north.supersede();
        scene.run(1);
        var failures = new ArrayList<Failure>();

        assertThat(scene.order("late")).isFalse();
        scene.client.openOrders(0, 0, failingTo(failures));
        scene.client.changeRisk(ClientId.of("b"), RiskChange.block(1), failingTo(failures));
        scene.run(1);

        assertThat(scene.refusal).isNotNull();
        assertThat(failures).containsExactly(Failure.CLOSED, Failure.CLOSED);
    }

    @Test
    void aListenersErrorStopsOnlyItsSession() {
        ((FakeLoop) scene.loop).onSurvival(cause -> {});
        scene.onAnswer = () -> {
            throw new AssertionError("the listener's own");
        };
        scene.order("a");
        scene.run(1);
        scene.north.ack(scene.north.last());
        scene.run(1);
        ClientCore other = scene.addClient(2);
        scene.run(100);

        assertThat(scene.refusal).contains("the listener's own");
        assertThat(other.isReady()).isTrue();
    }

    @Test
    void riskRequestsLeaveAtOnce() {
        scene.run(5020);

        scene.client.changeRisk(ClientId.of("b"), RiskChange.block(1), failingTo(new ArrayList<>()));
        scene.run(1);
        assertThat(scene.north.riskRequests).isOne();
        scene.client.risk(1, 1, failingTo(new ArrayList<>()));
        scene.run(1);
        assertThat(scene.north.riskRequests).isEqualTo(2);
    }

    private static <T> Reply<T> failingTo(List<Failure> failures) {
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {}

            @Override
            public void onFailure(Failure failure) {
                failures.add(failure);
            }
        };
    }

    @Test
    void anOrderThatCannotLeaveIsRejectedAtOnce() {
        List.of(Site.values()).forEach(scene::silence);
        scene.run(700);

        scene.submit(Scene.action(ActionKind.NEW, 1, 1, "a"));
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 a REJECTED");
    }
}
