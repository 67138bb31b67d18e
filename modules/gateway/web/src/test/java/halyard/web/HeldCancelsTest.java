package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.orders.Site;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cancels whose lookup no replica answers for a while. */
class HeldCancelsTest extends VenueTest {
    @Test
    void aCancelOutlastsATakeoverOverBothInterfaces() throws IOException {
        Caller west = venue.caller(Site.WEST, 1);
        JsonNode placed = west.place(101, "I3", "a", "buy", "5", "1");
        west.post("/v1/orders/replace", with(cancel(101, "b", "a"), "'price':2,'quantity':5"))
                .ok();
        Site leader = Site.owning(placed.get("epoch").asInt());
        Caller beside = venue.caller(leader, 1);
        try (Stream stream = beside.session(1);
                var http = new RawSocket(beside.address())) {
            stream.awaitHeartbeat(shard -> shard.path("reachable").asBoolean());
            venue.freeze(leader);
            http.write(RawSocket.post("/v1/orders/cancel", cancel(101, "c", "b")));
            stream.send(with(cancel(101, "d", "unseen"), "'type':'cancel'"));

            assertThat(http.response()).contains("\"outcome\":\"cancelled\"");
            assertHas(stream.next(), "{'type':'ack','outcome':'reserved'}");
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }

    @Test
    void aResentReduceGetsItsFirstOutcomeThoughItsOrderCanNotBeLookedUpInTime() {
        Caller west = venue.caller(Site.WEST, 1);
        JsonNode placed = west.place(104, "I3", "a", "buy", "5", "1");
        west.post("/v1/orders/replace", with(cancel(104, "b", "a"), "'price':2,'quantity':5"))
                .ok();
        String reduce = with(cancel(104, "c", "b"), "'quantity':1");
        west.post("/v1/orders/reduce", reduce).ok();
        Site leader = Site.owning(placed.get("epoch").asInt());
        Caller beside = venue.caller(leader, 1);
        try {
            venue.freeze(leader);

            assertHas(beside.post("/v1/orders/reduce", reduce).ok(), "{'repeat':true,'open_quantity':'4'}");
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }

    @Test
    void withoutAnyPrimaryACancelIsHeldButHoldsNoOrdersRejectUp() {
        try (Stream stream = north.session(2)) {
            stream.awaitHeartbeat(shard -> shard.path("reachable").asBoolean());
            venue.freeze(Site.SOUTH, Site.WEST);
            stream.awaitHeartbeat(shard -> !shard.path("reachable").asBoolean());
            long sentNs = System.nanoTime();
            stream.send(with(cancel(102, "c", "unseen"), "'type':'cancel','request':'1'"));
            stream.send(with(order(102, "I3", "n", "buy", "1", "1"), "'type':'new','request':'2'"));
            List<JsonNode> answers = List.of(stream.next(), stream.next());

            assertThat(System.nanoTime() - sentNs).isGreaterThan(1_400_000_000);
            assertHas(answers.get(0), "{'type':'reject','request':'2'}");
            assertHas(answers.get(1), "{'type':'reject','request':'1'}");
            assertThat(answers.get(1).get("cause").asText()).isNotEqualTo("overload");
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }

    @Test
    void anInvalidOrderWaitsForNoLookup() {
        try (Stream stream = north.session(3)) {
            stream.awaitHeartbeat(shard -> shard.path("reachable").asBoolean());
            venue.freeze(Site.values());
            stream.send(with(cancel(103, "r", "unseen"), "'type':'reduce','quantity':'1'"));
            stream.send(with(order(201, "I3", "n", "buy", "1", "1"), "'type':'new'"));

            assertHas(stream.next(), "{'type':'invalid'}");
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }

    private static String cancel(int account, String id, String refId) {
        return "{'account':%d,'instrument':'I3','client_id':'%s','ref_id':'%s'}".formatted(account, id, refId);
    }
}
