package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.venue.Step;
import org.junit.jupiter.api.Test;

class DelistingTest extends VenueTest {
    @Test
    void aStatusTellsADelistingFromAHalt() {
        var operator = new VenueOperator(venue.venue());
        Step one = Step.parse("1");

        new MarketDesk(operator).delist(operator.list("GONE", one, one).id());

        TestVenue.await(() -> statusOf("GONE").path("delisted").asBoolean());
        assertThat(statusOf("ODD").has("delisted")).isFalse();
    }

    private JsonNode statusOf(String symbol) {
        return north.get("/v1/instruments/status?instrument=" + symbol).body().at("/statuses/0");
    }
}
