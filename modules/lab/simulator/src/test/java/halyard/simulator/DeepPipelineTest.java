package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

final class DeepPipelineTest extends PlainScenario {
    private static final String BOOK = "'account': 1, 'instrument': 'I1', ";

    @Override
    ReplicaSettings settings() {
        return withARealCredit();
    }

    @Test
    void aThousandOrdersAreAllAckedInOrder() {
        venue.gateway(Site.NORTH).restartWith(GatewaySettings.DEFAULT);
        venue.gateway(Site.NORTH).serveText();
        var pipeliner = new TextCaller(venue, Site.NORTH);
        run(500);

        for (int i = 1; i <= 1000; i++) {
            pipeliner.post("", BOOK + "'client_id': 'p" + i + "', 'side': 'buy', 'quantity': 1, 'price': 1");
        }
        run(2000);

        String[] answers = pipeliner.heard.toString().split("HTTP/1.1 ", -1);
        assertThat(answers).hasSize(1 + 1000);
        for (int i = 1; i <= 1000; i++) {
            assertThat(answers[i])
                    .startsWith("200")
                    .contains("\"client_id\":\"p" + i + "\"", "\"sequence\":\"" + i + "\"", "rested");
        }
    }
}
