package halyard.simulator.text;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.HeardStream.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A back office that reads the firm's fills in short pages, and takes its cursor from gateway to gateway. */
final class FillPager extends TextClient {
    private final List<HeardStream> shards;
    private final List<JsonNode> fills = new ArrayList<>();
    private @Nullable Connection askedOn;
    private String cursor = "";

    FillPager(TextVenue venue) {
        super(venue, "fill-pager");
        shards = HeardStream.ofEachShard(venue, name, Start.NEW_SESSION);
    }

    @Override
    Connection dial(boolean mayStartAfresh) {
        return new HttpPipeline(venue, name, 0, ack -> {});
    }

    @Override
    void poll(Connection connection) {
        if (!connection.equals(askedOn) && connection instanceof HttpPipeline http) {
            askedOn = connection;
            http.ask("GET /v1/fills?limit=" + venue.random.nextInt(1, 60) + cursor, "", page -> onPage(http, page));
        }
    }

    @Override
    public boolean hasCaughtUp(TrueHistory history) {
        return IntStream.range(0, shards.size())
                .allMatch(shard -> shards.get(shard).hasTheLastOf(owed(history, shard)));
    }

    @Override
    public void audit(TrueHistory history) {
        fills.forEach(new JsonReportAudit(venue, history, name)::check);
        for (int shard = 0; shard < shards.size(); shard++) {
            shards.get(shard).audit(owed(history, shard), true);
        }
    }

    private void onPage(HttpPipeline http, JsonNode page) {
        askedOn = null;
        venue.findings.require(
                !page.path("type").asText().equals("invalid"),
                Promise.NO_REPORT_LOST,
                () -> http + " was refused: " + page);
        for (JsonNode fill : page.path("fills")) {
            fills.add(fill);
            venue.findings.require(
                    shards.get(fill.path("shard").asInt()).add(JsonReportAudit.nameOf(fill)),
                    Promise.REPORTS_IN_ORDER,
                    () -> name + " had this twice: " + fill);
        }
        if (page.has("cursor")) {
            cursor = "&cursor=" + page.path("cursor").asText();
        }
        if (page.path("more").asBoolean() && !page.path("fills").isEmpty()) {
            poll(http);
        }
    }

    private static List<TrueReport> owed(TrueHistory history, int shard) {
        return history.reportsOf(TrueHistory.ALL_SESSIONS, shard).stream()
                .filter(TrueReport.Fill.class::isInstance)
                .toList();
    }
}
