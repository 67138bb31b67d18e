package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultsTest extends VenueTest {
    @Test
    void withoutAPrimaryARepeatIsAnsweredAndTheRestAreToldApart() {
        north.place(101, "CENT", "s", "sell", "5", "1.00");
        JsonNode first = north.place(102, "CENT", "b", "buy", "2", "1.00");
        String ofNothing = "{'account':102,'instrument':'CENT','client_id':'n1','ref_id':'nothing','quantity':1}";
        north.post("/v1/orders/reduce", ofNothing).ok();
        Site leader = Site.owning(first.get("epoch").asInt());
        Caller beside = venue.caller(leader, 1);
        String doubtful = order(102, "CENT", "d", "buy", "1", "1.00");

        venue.freeze(Site.at((leader.ordinal() + 1) % 3), Site.at((leader.ordinal() + 2) % 3));
        Caller.Answer unknown = beside.post("/v1/orders", doubtful);
        TestVenue.await(
                () -> !beside.get("/v1/venue").ok().at("/shards/0/reachable").asBoolean());
        Caller.Answer rejected = beside.post("/v1/orders", order(102, "CENT", "r", "buy", "1", "1.00"));
        Caller.Answer repeated = beside.post("/v1/orders", order(102, "CENT", "b", "buy", "2", "1.00"));
        Caller.Answer perhapsListed = beside.post("/v1/orders", order(102, "NEW", "n", "buy", "1", "1"));
        Caller.Answer repeatedReduce = beside.post("/v1/orders/reduce", ofNothing);
        Caller.Answer unresolved = beside.post("/v1/orders/reduce", ofNothing.replace("n1", "n2"));
        venue.thaw();
        venue.awaitPrimaries();

        assertThat(unknown.status()).isEqualTo(504);
        assertThat(rejected.status()).isEqualTo(503);
        assertHas(repeatedReduce.ok(), "{'repeat':true}");
        assertThat(unresolved.status()).isEqualTo(503);
        assertThat(perhapsListed.status()).isEqualTo(503);
        assertThat(rejected.headers().firstValue("retry-after")).contains("1");
        assertHas(
                repeated.ok(),
                "{'repeat':true,'sequence':'" + first.get("sequence").asText() + "','fills':" + first.get("fills")
                        + "}");
        TestVenue.await(() -> beside.post("/v1/orders", doubtful).status() == 200);
        assertHas(beside.get("/v1/orders?account=101").ok().at("/orders/0"), "{'filled_quantity':'3'}");
    }

    @Test
    void aSiteThatIsCutOffAnswersNoQueryFromWhatItLastKnew() {
        Caller beside = venue.caller(Site.NORTH, 3);
        beside.place(301, "I4", "s", "sell", "5", "1");
        List<String> queries = List.of(
                "/v1/orders/status?account=301&instrument=I4&client_id=s",
                "/v1/orders",
                "/v1/fills?from=now",
                "/v1/fills?from=2001-01-01T00:00:00Z",
                "/v1/depth?instrument=I4",
                "/v1/trades?instrument=I4");
        queries.forEach(query -> beside.get(query).ok());

        venue.freeze(Site.SOUTH, Site.WEST);
        List<Integer> statuses =
                queries.stream().map(query -> beside.get(query).status()).toList();
        venue.thaw();
        venue.awaitPrimaries();

        assertThat(statuses).isSubsetOf(429, 503).endsWith(503);
        assertHas(beside.get("/v1/depth?instrument=I4").ok().at("/asks/0"), "{'quantity':'5'}");
    }

    @Test
    void aRevokedKeyStopsWorkingOnOpenConnections() throws IOException {
        try (Stream stream = rival.session(1)) {
            rival.place(201, "I3", "a", "buy", "1", "1");
            north.get("/v1/depth?instrument=I3").ok();

            venue.edit(Firm.digestOf("key-2"), Firm.digestOf("new"));

            assertHas(stream.next(), "{'type':'close','cause':'bad_key'}");
            rival.get("/v1/orders").refuses(401, "no firm has this key");
            new Caller(rival.address(), "new").place(201, "I3", "b", "buy", "1", "1");
            assertHas(north.get("/v1/depth?instrument=I3").ok().at("/bids/0"), "{'orders':2}");
        }
    }
}
