package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.gateway.reports.FeedUpdate;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.RiskChange;
import halyard.orders.SelfTradeMode;
import halyard.orders.TradingState;
import halyard.web.json.Terms;
import halyard.web.net.Closing;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DescriptionTest {
    @Test
    void everyValueOfAnEnumIsListed() {
        assertListed("Outcome", Outcome.class);
        assertListed("Ack/properties/cancel_cause", CancelCause.class);
        assertListed("SelfTradeMode", SelfTradeMode.class);
        assertListed("ChangeRisk/properties/change", RiskChange.Kind.class);
        assertListed("TradingState", TradingState.class);
        assertListed("Cause", RejectCause.class);
        assertListed("Ack/properties/kind", ActionKind.class);
        assertListed("NewOrder/properties/time_in_force", Terms.Life.class);
        assertListed("OrderStatus/properties/status", OrderStatus.class);
        assertListed("Update/properties/events/items/properties/kind", FeedUpdate.Kind.class);
        assertListed("Close/properties/cause", Closing.class);
    }

    @Test
    void everyReferenceLeadsSomewhere() {
        assertThat(Description.DOCUMENT.findValuesAsText("$ref"))
                .isNotEmpty()
                .allMatch(reference ->
                        Description.DOCUMENT.at(reference.substring(1)).isObject());
    }

    /** OpenAPI Generator makes a class of each schema, and an Object of one that only points at others. */
    @Test
    void everySchemaSuitsAGeneratedJavaClient() {
        JsonNode schemas = Description.DOCUMENT.at("/components/schemas");
        assertThat(schemas.fieldNames())
                .toIterable()
                .doesNotContain("Level", "Logger", "List", "Map", "Set", "Type", "Pair");
        for (var schema : schemas.properties()) {
            if (!schema.getValue().has("type")) {
                assertThat(schema.getValue().findValuesAsText("$ref"))
                        .as(schema.getKey())
                        .noneMatch(reference -> Description.DOCUMENT
                                .at(reference.substring(1) + "/type")
                                .asText()
                                .equals("string"));
            }
        }
    }

    private static void assertListed(String schema, Class<? extends Enum<?>> type) {
        JsonNode listed = Description.DOCUMENT.at("/components/schemas/" + schema + "/enum");
        assertThat(listed.valueStream().map(JsonNode::asText))
                .containsExactlyInAnyOrderElementsOf(Stream.of(type.getEnumConstants())
                        .map(value -> value.name().toLowerCase(Locale.ROOT))
                        .toList());
    }
}
