package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.VenueOperator;
import halyard.orders.Action;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TradingState;
import halyard.venue.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class TradingStatusTest extends VenueTest {
    @Test
    void aQueryInAnySiteReflectsAChangeThatHasJustReturned() {
        change(new Setting.Trading(2, TradingState.HALTED), new Setting.Limits(2, Action.MAX_QUANTITY, 4, 41));
        String odd =
                "{'instrument':'ODD','state':'halted','phase':'continuous','max_quantity':null,'min_price':'1.00','max_price':'10.25'}";

        assertHas(
                venue.caller(Site.WEST, 1)
                        .get("/v1/instruments/status?instrument=odd")
                        .body(),
                "{'statuses':[" + odd + "]}");
        JsonNode all = south.get("/v1/instruments/status").body().get("statuses");
        assertThat(all.size()).isGreaterThanOrEqualTo(20);
        assertHas(all.get(1), odd);
        assertHas(
                all.get(19),
                "{'instrument':'I20','state':'open','max_quantity':null,'min_price':null,'max_price':null}");
        assertThat(north.get("/v1/instruments/status?instrument=NONE").status()).isEqualTo(400);
        try (Stream stream = north.session(0)) {
            assertHas(
                    stream.ask("{'type':'trading_status','instrument':'ODD','request':'7'}"),
                    "{'request':'7','statuses':[" + odd + "]}");
        }
    }

    @Test
    void theFeedHasTheStatusAtItsSnapshotAndThenTheChangesOfItsInstrumentsInSequence() {
        change(new Setting.Trading(5, TradingState.CANCEL_ONLY), new Setting.Trading(7, TradingState.HALTED));
        String position;
        try (Stream stream = rival.session(0)) {
            assertHas(stream.ask("{'type':'subscribe','status':true,'instruments':['I5']}"), "{'type':'subscribed'}");
            JsonNode statuses = stream.await(message -> message.has("statuses"));
            assertHas(
                    statuses,
                    "{'type':'snapshot_statuses','statuses':[{'instrument':'I5','state':'cancel_only','phase':'continuous',"
                            + "'max_quantity':null,'min_price':null,'max_price':null}]}");
            position = statuses.get("position").asText();
        }
        change(new Setting.Trading(7, TradingState.OPEN), new Setting.Trading(5, TradingState.OPEN));
        north.place(105, "I5", "a", "sell", "10", "7");
        change(new Setting.Limits(5, 100, 1, 9));

        try (Stream stream = venue.caller(Site.WEST, 2).session(0)) {
            stream.ask(
                    "{'type':'subscribe','status':true,'instruments':['I5'],'snapshot':false,'cursors':[{'shard':0,'position':'"
                            + position + "'}]}");
            assertHas(stream.next(), "{'type':'status_change','instrument':'I5','kind':'state','state':'open'}");
            assertHas(stream.next(), "{'type':'update','sequence':'1'}");
            assertHas(stream.next(), "{'kind':'limits','max_quantity':'100','min_price':null,'max_price':'9'}");
        }
    }

    @Test
    void theWholeFeedHasNewListingsButNotOneThatLostItsId() {
        try (Stream stream = north.session(0)) {
            subscribeFromNow(stream);

            int id = new VenueOperator(venue.venue())
                    .list("NEW", Step.parse("0.5"), Step.ONE)
                    .id();
            change(new Setting.Listing(id, "RIVAL", "1", "1"), new Setting.Trading(id, TradingState.HALTED));

            assertHas(stream.next(), "{'instrument':'NEW','kind':'listed','tick':'0.5','lot':'1'}");
            assertHas(stream.next(), "{'instrument':'NEW','kind':'state','state':'halted'}");
        }
    }

    @Test
    void aSubscriberThatDidNotAskForStatusGetsNoMessageThatItMayNotKnow() {
        change(new Setting.Limits(9, 100, 1, 50));
        try (Stream stream = north.session(0)) {
            stream.ask("{'type':'subscribe','instruments':['I9']}");
            for (int finished = 0; finished < TestVenue.SHARDS; ) {
                JsonNode part = stream.next();
                assertHas(part, "{'type':'snapshot'}");
                finished += part.get("last").asBoolean() ? 1 : 0;
            }
            change(Setting.Limits.widest(9));
            north.place(109, "I9", "a", "sell", "10", "70");

            assertHas(stream.next(), "{'type':'update','sequence':'1'}");
        }
    }

    @Test
    void aSettingForAnInstrumentThatWasNeverListedClosesNoFeed() {
        try (Stream live = north.session(0)) {
            subscribeFromNow(live);

            change(new Setting.Trading(9001, TradingState.HALTED), new Setting.Trading(11, TradingState.HALTED));

            assertHas(live.next(), "{'instrument':'I11','kind':'state','state':'halted'}");
        }
        try (Stream later = north.session(0)) {
            later.ask("{'type':'subscribe','status':true}");
            later.await(message -> message.has("statuses") && message.toString().contains("I11"));
        }
    }

    /** "Now" is as far as the connection's thread has read, so this first lets that catch up with what was acked elsewhere. */
    private static void subscribeFromNow(Stream stream) {
        long[] acked = new long[TestVenue.SHARDS];
        stream.send("{'type':'subscribe'}");
        for (int finished = 0; finished < acked.length; finished++) {
            JsonNode end = stream.await(message -> message.get("type").asText().equals("snapshot")
                    && message.get("last").asBoolean());
            acked[end.get("shard").asInt()] = end.get("position").asLong();
        }
        String fromNow = "{'type':'subscribe','status':true,'snapshot':false}";
        stream.ask(fromNow);
        stream.awaitHeartbeat(shard -> shard.path("feed_position").asLong(-1)
                >= acked[shard.get("shard").asInt()]);
        assertHas(stream.ask(fromNow), "{'type':'subscribed'}");
        stream.awaitHeartbeat(shard -> shard.hasNonNull("feed_position"));
    }

    private void change(Setting... settings) {
        new VenueOperator(venue.venue()).change(List.of(settings));
    }
}
