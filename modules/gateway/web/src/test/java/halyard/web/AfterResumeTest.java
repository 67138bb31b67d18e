package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** An operator with no record of the eras has resumed both shards, after one trade on the first. */
class AfterResumeTest extends VenueTest {
    @BeforeAll
    void tradeAndResume() throws IOException {
        north.place(101, "I3", "maker", "sell", "1", "1");
        north.place(102, "I3", "taker", "buy", "1", "1");
        venue.resumeWithoutWest();
        ClearingReader.addKey(venue);
    }

    /** With the fill's own era, a page that ends among positions in doubt would have its cursor refused. */
    @Test
    void aPageThatEndsAtAFillOfTheEarlierEraHasACursorOfThePresentOne() {
        JsonNode first = north.get("/v1/fills?limit=1").ok();
        String cursor = first.get("cursor").asText();
        JsonNode rest = north.get("/v1/fills?cursor=" + cursor).ok();

        assertThat(first.at("/fills/0/epoch").asInt()).isBetween(1, 1000);
        assertThat(cursor).startsWith("1.");
        assertThat(rest.get("fills")).hasSize(1).doesNotContain(first.at("/fills/0"));
    }

    @Test
    void aCursorPastTheCutIsRefusedWithOneThatWorks() {
        JsonNode refusal = north.get("/v1/fills?cursor=0.99999.0-0.0.0").body();
        String position = refusal.at("/cuts/0/position").asText();

        assertThat(refusal.get("cursor").asText()).isEqualTo("1." + position + ".0-0.0.0");
        assertThat(north.get("/v1/fills?cursor=" + refusal.get("cursor").asText())
                        .ok()
                        .get("fills"))
                .isEmpty();
        JsonNode listed = north.get("/v1/cuts").ok().at("/cuts/0");
        assertThat(listed.get("position").asText()).isEqualTo(position);
        assertThat(listed.get("sequences").toString()).contains("{\"instrument\":\"I3\",\"sequence\":\"2\"}");
    }

    @Test
    void soIsAWebSocketsCursor() {
        Stream stream = north.stream("'session':7,'cursors':[{'shard':0,'position':'1','seen':'99999'}]");
        JsonNode message = stream.next();
        while (!message.get("type").asText().equals("close")) {
            message = stream.next();
        }

        assertThat(message.at("/cuts/0/resume_position").asText()).isEqualTo("1");
        assertThat(message.at("/cuts/0/resume_era").asInt()).isEqualTo(1);
    }

    @Test
    void aClearingStreamIsToldOfTheCutWhetherOrNotItHadReadPastIt() {
        var clearing = new Caller(north.address(), ClearingReader.KEY);
        String prefix = "/v1/clearing/trades?cursor=trades_" + venue.venue().id() + "_";
        JsonNode past = clearing.get(prefix + "0.99999.1-0.0.0").body();
        JsonNode before = clearing.get(prefix + "0.1.0-0.0.0").body();

        JsonNode position = north.get("/v1/cuts").ok().at("/cuts/0/position");
        assertThat(past.get("cuts").findValues("position")).containsExactly(position);
        assertThat(before.get("cuts").findValues("position")).containsExactly(position);
        assertThat(ClearingReader.readAll(
                        north.address(), "trades?cursor=" + past.get("cursor").asText()))
                .isEmpty();
        assertThat(ClearingReader.readAll(
                        north.address(), "trades?cursor=" + before.get("cursor").asText()))
                .hasSize(1)
                .isEqualTo(ClearingReader.readAll(south.address(), "trades"));
    }

    @Test
    void soIsAFirmsStreamUnlessItStartsAtATimeOrNow() {
        String stream = "/v1/firm/orders?";
        JsonNode refusal = north.get(stream + "cursor=firm1_" + venue.venue().id() + "_0.99999.1-0.0.0")
                .body();

        assertThat(refusal.at("/cuts/0/position"))
                .isEqualTo(north.get("/v1/cuts").ok().at("/cuts/0/position"));
        Map.of("cursor=" + refusal.get("cursor").asText(), 0, "from=now", 0, "from=2001-01-01T00:00:00Z", 3)
                .forEach((query, events) -> {
                    try (var reader = new ClearingReader(north.address(), stream + query, "key-1")) {
                        assertThat(reader.catchUp()).as(query).hasSize(events);
                        assertThat(reader.cursor).contains("_1.");
                    }
                });
    }

    @Test
    void oneThatBeganBeforeItsGatewayKnewOfTheCutIsSentBackToHearOfIt() {
        String prefix = "trades?cursor=trades_" + venue.venue().id() + "_0.0.0-";
        venue.freezeShard(1);
        Address fresh = venue.newServerOnThisFile(Site.NORTH);
        TestVenue.await(
                () -> new Caller(fresh, ClearingReader.KEY).get("/v1/venue").status() == 200);
        try (var past = new ClearingReader(fresh, prefix + "0.99999.0", ClearingReader.KEY);
                var before = new ClearingReader(fresh, prefix + "0.1.0", ClearingReader.KEY)) {
            venue.thaw();
            venue.awaitPrimaries();

            for (ClearingReader reader : List.of(past, before)) {
                JsonNode line = reader.nextLine();
                while (line.path("more").asBoolean()) {
                    line = reader.nextLine();
                }
                assertThat(line.path("cause").asText()).isEqualTo("unavailable");
                assertThat(reader.cursor).doesNotContain("-1.");
            }
        }
    }

    @Test
    void theEraHasBeenNoted() {
        var folder = new VenueFolder(venue.folder);

        assertThat(folder.usedEra(0, 0)).doesNotExist();
        assertThat(folder.usedEra(0, 1)).exists();
        assertThat(folder.usedEra(1, 1)).exists();
    }
}
