package halyard.client;

import static halyard.orders.ActionKind.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The client knows CCC as instrument 3, and then a resume loses that listing. */
class LostListingTest {
    private final Scene scene = new Scene().start();

    @Test
    void anOrderInDoubtIsNotResentToTheSymbolThatTookItsId() {
        order("a");
        reconnectTo(Map.of(3, "OTHER"));

        assertThat(attempts()).containsExactly("a");
        assertThat(scene.answers).containsExactly("1 a UNKNOWN");
        assertThat(scene.refusal).contains("CCC");
    }

    @Test
    void aSymbolWithAnotherIdStopsTheClientToo() {
        reconnectTo(Map.of(5, "CCC"));

        assertThat(scene.refusal).contains("CCC");
    }

    @Test
    void anOrderDoesNotCrossTheNewsThatItsIdIsTaken() {
        reconnectTo(Map.of());
        current().list(3, "OTHER");
        order("a");

        assertThat(attempts()).isEmpty();
        assertThat(scene.refusal).contains("CCC");
    }

    @Test
    void norDoesAMassCancel() {
        reconnectTo(Map.of());
        scene.client.massCancel(MassCancel.ofFirm(3, ClientId.of("m")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult answer) {}

            @Override
            public void onFailure(Failure failure) {}
        });
        scene.run(100);
        assertThat(current().massCancels).isEmpty();

        current().list(3, "CCC");
        scene.run(10);
        assertThat(current().massCancels).hasSize(1);
    }

    @Test
    void aGatewayThatHearsOfTheListingLateGetsItsOrdersFromThenOn() {
        reconnectTo(Map.of());
        current().list(3, "CCC");
        scene.run(10);
        order("a");

        assertThat(attempts()).containsExactly("a");
        assertThat(scene.refusal).isNull();
    }

    private void order(String id) {
        scene.submit(Scene.action(NEW, 1, 3, id));
        scene.run(10);
    }

    private void reconnectTo(Map<Integer, String> listedSince) {
        for (ScriptedGateway gateway : gateways()) {
            gateway.symbols.remove(3);
            gateway.symbols.putAll(listedSince);
        }
        scene.north.drop();
        scene.run(100);
    }

    private ScriptedGateway current() {
        return gateways().get(scene.visits.get(scene.visits.size() - 1).ordinal());
    }

    private List<String> attempts() {
        return gateways().stream()
                .flatMap(gateway -> gateway.attemptedIds().stream())
                .toList();
    }

    private List<ScriptedGateway> gateways() {
        return List.of(scene.north, scene.south, scene.west);
    }
}
