package halyard.web.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.venue.Step;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JsonOutTest {
    private static final ObjectMapper JACKSON = new ObjectMapper();

    @Test
    void writesWhatJacksonDoes() throws IOException {
        for (int size = 0; size < 1200; size++) {
            String text = "{[".repeat(size / 2) + (char) (size % 300) + (size % 7 == 0 ? "\uD83D\uDE00" : "");
            String id = "id" + (char) (' ' + size % 95) + "x".repeat(size % 34);
            ObjectNode theirs = JACKSON.createObjectNode()
                    .put("text", text)
                    .put("id", id)
                    .putNull("none")
                    .put("side", "sell")
                    .put("wide", Long.toString(Long.MIN_VALUE))
                    .put("trade_id", "1000000-" + Long.MAX_VALUE + "-" + Integer.MAX_VALUE);
            theirs.putArray("empty");
            theirs.putArray("rows").add(-size).add(text).addArray().addObject().put("price", "0.15");
            theirs.putObject("last").put("flag", true);

            byte[] ours = JsonOut.start()
                    .text("text", text)
                    .id("id", ClientId.of(id))
                    .id("none", new ClientId())
                    .name("side", Side.SELL)
                    .wide("wide", Long.MIN_VALUE)
                    .tradeId(1_000_000, Long.MAX_VALUE, Integer.MAX_VALUE)
                    .array("empty")
                    .end()
                    .array("rows")
                    .item(-size)
                    .item(text)
                    .array()
                    .object()
                    .decimal("price", Step.parse("0.05"), 3)
                    .end()
                    .end()
                    .end()
                    .object("last")
                    .flag("flag", true)
                    .finish();

            assertThat(ours).isEqualTo(JACKSON.writeValueAsBytes(theirs));
        }
    }
}
