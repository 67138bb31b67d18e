package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.gateway.core.streams.FeedUpdate;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.RiskChange;
import halyard.orders.SelfTradeMode;
import halyard.orders.TradingState;
import halyard.web.json.Terms;
import halyard.web.socket.Closing;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class DescriptionTest {
    @Test
    void everyValueOfAnEnumIsListed() {
        assertListed("ExactOutcome", Outcome.class);
        assertListed("Outcome", EnumSet.range(Outcome.RESTED, Outcome.REFUSED_PRICE_BAND));
        assertSplit(
                "Ack/properties/cancel_cause",
                "Ack/properties/exact_cancel_cause",
                EnumSet.range(CancelCause.NONE, CancelCause.END_OF_DAY));
        assertListed("SelfTradeMode", SelfTradeMode.class);
        assertListed("ChangeRisk/properties/change", RiskChange.Kind.class);
        assertListed("TradingState", TradingState.class);
        assertSplit(
                "Cause", "Reject/properties/exact_cause", EnumSet.range(RejectCause.OVERLOAD, RejectCause.BOOK_FULL));
        assertListed("Ack/properties/kind", ActionKind.class);
        assertListed("NewOrder/properties/time_in_force", Terms.Life.class);
        assertSplit(
                "OrderStatus/properties/status",
                "OrderStatus/properties/exact_status",
                EnumSet.range(OrderStatus.UNKNOWN, OrderStatus.RESERVED));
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
        assertListed(schema, List.of(type.getEnumConstants()));
    }

    private static void assertListed(String schema, Collection<? extends Enum<?>> values) {
        JsonNode listed = Description.DOCUMENT.at("/components/schemas/" + schema + "/enum");
        assertThat(listed.valueStream().map(JsonNode::asText))
                .containsExactlyInAnyOrderElementsOf(values.stream()
                        .map(value -> value.name().toLowerCase(Locale.ROOT))
                        .toList());
    }

    private static <E extends Enum<E>> void assertSplit(String schema, String exactSchema, EnumSet<E> released) {
        assertListed(schema, released);
        assertListed(exactSchema, EnumSet.complementOf(released));
    }
}
