package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ActionKind;
import halyard.orders.Site;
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
    void anOrderThatCannotLeaveIsRejectedAtOnce() {
        List.of(Site.values()).forEach(scene::silence);
        scene.run(700);

        scene.submit(Scene.action(ActionKind.NEW, 1, 1, "a"));
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 a REJECTED");
    }
}
