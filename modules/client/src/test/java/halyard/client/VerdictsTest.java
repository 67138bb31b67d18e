package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.RiskChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may have been sequenced is never called rejected or invalid, and no call does more than it was asked to. */
class VerdictsTest {
    private final Scene scene = new Scene();
    private final ScriptedGateway north = scene.north;
    private final ScriptedGateway south = scene.south;
    private final List<Failure.Kind> failures = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderWhoseReportOvertookItsAnswerIsAckedThoughTheAnswerNeverComes(boolean getsUnknown) {
        north.namesRequests = false;
        scene.start().order("a");
        scene.run(1);
        north.earlier();
        north.ack(north.last());
        if (getsUnknown) {
            north.unknown(north.last());
        }
        south.reportNumbers[0] = north.reportNumbers[0];
        south.positions[0] = north.positions[0];
        north.drop();
        south.passesBarriers = false;
        scene.run(20);
        scene.order("later");
        scene.run(1);
        south.ack(south.last());
        south.passBarrier(0);
        scene.run(10);

        assertThat(scene.answers).containsExactlyInAnyOrder("1 a acked", "2 later acked");
    }

    @Test
    void anEarlierReportOfAnothersAttemptAnswersNoCall() {
        north.namesRequests = false;
        scene.start().order("a");
        scene.run(1);
        north.sequencedTag = north.last().tag() ^ 2;
        north.earlier();
        north.ack(north.last());
        scene.run(10);

        assertThat(scene.answers).isEmpty();
    }

    @Test
    void aMassCancelInDoubtStaysSoIfItsResendIsInvalid() {
        scene.start().client.massCancel(MassCancel.ofFirm(0, ClientId.of("m")), noting());
        scene.run(1);
        north.drop();
        scene.run(100);
        south.invalid(south.massCancels.get(0), "the account is not the firm's");
        scene.run(1);

        assertThat(failures).containsExactly(Failure.Kind.UNKNOWN);
    }

    @Test
    void soDoesARiskChange() {
        scene.start().client.changeRisk(ClientId.of("b"), RiskChange.block(1), noting());
        scene.run(1);
        north.drop();
        scene.run(100);
        south.invalid(south.riskChanges.get(0), "the account is not the firm's");
        scene.run(1);

        assertThat(failures).containsExactly(Failure.Kind.UNKNOWN);
    }

    @Test
    void aMassCancelOfARangeOfAccountsIsRefusedSinceTheProtocolHasNone() {
        MassCancel some = MassCancel.ofFirm(0, ClientId.of("m")).within(5, 9);
        scene.start();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> scene.client.massCancel(some, noting()))
                .withMessageContaining("range of accounts");
        scene.run(10);
        assertThat(north.massCancels).isEmpty();
    }

    private <T> Reply<T> noting() {
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {}

            @Override
            public void onFailure(Failure failure) {
                failures.add(failure.kind());
            }
        };
    }
}
