package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillsTest extends VenueTest {
    private static final List<String> SYMBOLS = List.of("I3", "I4");
    private static final int MAKERS = 5;

    /** On each shard, firm 1 sweeps orders of its own and one of firm 2's. */
    @BeforeAll
    void trade() {
        for (String symbol : SYMBOLS) {
            for (int i = 0; i < MAKERS; i++) {
                north.post("/v1/orders", with(order(101, symbol, "m" + i, "sell", "1", "1"), "'session':" + (i + 1)))
                        .ok();
            }
            rival.place(201, symbol, "r", "sell", "1", "1");
            south.place(102, symbol, "t", "buy", "6", "1");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 11, 1000})
    void pagesOfAnySizeAtAnyGatewayHoldEachFillOnceAndInOrder(int limit) {
        var fills = new ArrayList<JsonNode>();
        readAll(1, "limit=" + limit, fills);

        for (String symbol : SYMBOLS) {
            assertThat(fills.stream()
                            .filter(fill -> fill.get("instrument").asText().equals(symbol))
                            .map(fill -> fill.get("fill_index")
                                    + fill.get("client_id").asText()))
                    .containsExactly("0m0", "0t", "1m1", "1t", "2m2", "2t", "3m3", "3t", "4m4", "4t", "5t");
        }
    }

    @Test
    void aFirmSeesOnlyItsOwnAndTheLastCursorGivesWhatComesLater() {
        var fills = new ArrayList<JsonNode>();
        String cursor = readAll(2, "limit=10", fills);
        assertThat(fills).hasSize(2).allSatisfy(fill -> assertHas(fill, "{'account':201,'maker':true}"));

        rival.place(201, "I5", "later", "sell", "1", "1");
        venue.caller(Site.NORTH, 3).place(301, "I5", "x", "buy", "1", "1");
        JsonNode page =
                venue.caller(Site.WEST, 2).get("/v1/fills?cursor=" + cursor).ok();

        assertThat(page.get("fills")).singleElement().satisfies(fill -> assertHas(fill, "{'client_id':'later'}"));
        assertHas(page, "{'more':false}");
    }

    @Test
    void fillsCanBeChosenByAccountAndInstrument() {
        var fills = new ArrayList<JsonNode>();
        readAll(1, "limit=2&account=101&instrument=I4", fills);

        assertThat(fills).map(fill -> fill.get("session").asInt()).containsExactly(1, 2, 3, 4, 5);
    }

    @Test
    void mistakesAreNamed() {
        north.get("/v1/fills?cursor=0.0.0").refuses(400, "cursor must be");
        north.get("/v1/fills?cursor=0.999999999.0-0.0.0").refuses(400, "lies ahead");
        north.get("/v1/fills?account=201").refuses(400, "not the firm's");
        north.get("/v1/fills?limit=0").refuses(400, "limit must be");
        new Caller(north.address(), "").get("/v1/fills").refuses(401, "key");
    }

    /** Returns the last cursor. */
    private String readAll(int firm, String query, List<JsonNode> fills) {
        String cursor = "";
        for (int pages = 0; ; pages++) {
            JsonNode page = venue.caller(Site.at(pages % Site.COUNT), firm)
                    .get("/v1/fills?" + query + (pages == 0 ? "" : "&cursor=" + cursor))
                    .ok();
            page.get("fills").forEach(fills::add);
            cursor = page.get("cursor").asText();
            if (!page.get("more").asBoolean()) {
                return cursor;
            }
        }
    }
}
