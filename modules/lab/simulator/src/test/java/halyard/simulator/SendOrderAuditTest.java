package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.client.Ack;
import halyard.orders.Action;
import halyard.orders.StepKind;
import org.junit.jupiter.api.Test;

class SendOrderAuditTest {
    private final SendOrderAudit audit = new SendOrderAudit(1, new Tally());
    private long lastTag;
    private long lastReport;

    @Test
    void aQuoteThatPassesAnEarlierOrderIsCaught() {
        send("order");
        send("quote");
        ack("quote", StepKind.BID);
        ack("quote", StepKind.OFFER);

        assertThatThrownBy(() -> ack("order", StepKind.ACTION)).hasMessageContaining("overtook");
    }

    @Test
    void aQuoteThatIsSentAgainBetweenItsTwoAcksHasPassedNothing() {
        send("quote");
        send("order");
        ack("quote", StepKind.BID);
        send("quote");
        ack("quote", StepKind.OFFER);

        assertThatCode(() -> ack("order", StepKind.ACTION)).doesNotThrowAnyException();
    }

    private void send(String id) {
        var action = new Action();
        action.instrument = 1;
        action.clientId.setText(id);
        audit.onAttempt(++lastTag, action);
    }

    private void ack(String id, StepKind step) {
        var ack = new Ack();
        ack.instrument = 1;
        ack.clientId.setText(id);
        ack.step = step;
        ack.reportNumber = ++lastReport;
        audit.onAck(ack);
    }
}
